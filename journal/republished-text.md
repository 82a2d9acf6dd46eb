# Republished text and rollback

## The problem

`stress leaked-invite --seed 902` ended with 26 of 1,600 descriptions showing the ring's text under an honest member's
name. After the block, a guest reported a version that only it showed. A member superseded it with its own winner, which
was an earlier version of the same ring. The rollback saw an honest author, so it kept that version, and even restored it.
Throttling a flood makes peers differ at the moment of the block, so this was the normal case.

## Options

Only the last was built. The others fail on a case that needs no measurement.

| Option | Why not |
|---|---|
| Do not republish a blocked key's winner | After a block without a rollback, peers never converge |
| Republish the highest version that no blocked key signed | A block alone would rewind text. A member with a gap in its history would bury an honest edit, or delete the description. Text of a key that is blocked later still passes |
| Endorse the reported version | A blocked key could go on editing its descriptions |
| Mark the republication with an endorsement | Any relay can strip it |
| The rollback follows the republication's parent | The moderator may lack the parent, and the summary must be read anyway |
| **The signed summary names the signers of the text** | |

No format changes, and the same text is republished as before. A chain of republications repeats the first signers. The
names are the republisher's claim, so they count only for a key that was a member, and never clear a target or a blocked key.

The cost is that headers no longer decide alone: a rollback reads the body of each winner in its period that has a parent
and a member as its author. Imported versions have no parent. This cost is not measured.

## Sources of history

Lookups asked archives first, and any guest can claim to be one. It was then the only neighbor asked about a video with no
visible gap, and could answer one item of 128 per timeout. Trust now ranks first, a video stays open until a trusted neighbor
answers, and a response that ends below the target size is a violation. A vandal can cite a parent that does not exist, which
makes the lookup try every neighbor, so only 2 untrusted ones may delay a batch. Retries ask the others.

## A guest's description that the ring endorsed

The rollback deletes it, and the checker called that `saved_edit_lost`. The product stays as it is: a ring can write with guest
keys and endorse them with its member keys, and nothing tells those from honest guests. The edit stays in the history, and
`bifrost revert` restores it. Accepting any 404 after a rollback would hide real losses. So the audit records the version behind
each 404, and the checker requires a higher fix by the moderator at that peer, and an endorser of the ring on the saved edit.
