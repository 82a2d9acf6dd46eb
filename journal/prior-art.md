# What the design takes from earlier gossip systems

## Problem

Each of 16,000 online peers must get 5 edits a second quickly and about once, and a peer that was
away for an hour must get 18,000 edits in seconds. Two thirds of the peers accept no inbound
connection, and some are hostile. No published system does all of this.

## Sources, and what was taken

The notes below come from a survey of the papers' abstracts and the projects' source code. The
papers were not read in full.

| Source | Taken | Left, and why |
|---|---|---|
| Demers et al. 1987 | Anti-entropy gives correctness, and push only gives speed. So the push may drop anything | Rumor mongering: a fan-out that misses few peers costs several copies of each edit |
| Plumtree | Whole messages on a tree, short ids on other links, a pull on a miss | One tree for all authors, learned from duplicates. It is deep, and with 400 authors at 5 edits a second a tree per author would never be learned before churn changed it |
| HyParView | A small active view and a larger reserve | Forgetting failed addresses, which keeps a partition split |
| Brahms, Basalt | Proven addresses that hearsay cannot displace | Ranking by key or subnet alone. Membership and credit are scarcer than either |
| gossipsub 1.1 | Outbound links that the peer chooses itself; penalties for announcing without delivering; accept, ignore and reject as three outcomes | A mesh of whole messages, and rewarding first delivery, which pays spammers |
| Erlay | Announcements dominate once payloads are small, so they are batched and sent on few links | Sketches for live traffic: 4 bytes per edit on two links is already small |
| ModerationCast | Who forwards a stranger's record is a decision, here made verifiable as an endorsement | Opt-in forwarding and sampled announcements, which cannot converge |
| Babel, EIGRP | The feasibility condition against routing loops, taken only after the failure described in `broadcast.md` | Sequence number requests |

## Wrong guess

The plan was to tune Plumtree. Arithmetic on the delay model ended that before any code: see the
roofline in `broadcast.md`.
