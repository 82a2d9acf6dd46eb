# Web pages: login, live updates and conflicts

The pages had to ship inside the binary with no build step, show strangers' text safely, and work with several peers on
one host, which is what `bifrost cluster` gives every new user. The alternatives below were rejected by reasoning, and
were not built or measured.

## Login

| Option | Outcome |
|---|---|
| A cookie, named after the peer | The first plan. Cookies ignore ports, so the browser would send it to every other server on 127.0.0.1. A distinct name prevents a collision, but not that leak |
| The token in the link | It would stay valid in the browser's history |
| A single-use code, exchanged for the token, kept in `localStorage` | Chosen. Storage is per port, and a request without a cookie needs no CSRF defense. The cost: a script in the page can read the token |

That cost is why the Content-Security-Policy requires Trusted Types and allows no policy: an assignment to `innerHTML`
throws, instead of depending on review. The code is not passed to the browser as an argument either, because any local
user could read it from the process list and use it first. The browser gets a private file that redirects.

The browser test logs four peers in within one profile, and opens the redirect file once.

## Live updates

`EventSource` cannot send a header, so the pages read the stream with `fetch`. An event only marks a region as outdated,
and the region loads again, at most 4 times a second. Patching the page from the events would save one local request,
but needs a second code path for missed events. Two details:

- A browser opens 6 connections per origin, so a hidden tab closes its stream.
- The review queue is not live. An item that moves under the pointer turns *Accept* into a wrong decision.

## Conflicts

Resending only the changed fields would lose one of two edits of the synopsis, and one of two added tags. The form
therefore merges three ways, by words and by sets, and the user confirms the result.

The first screenshot showed a flaw of the plain word diff: a vandal's title and its replacement both had parentheses,
which matched, and split one replacement into five fragments. Hunks that are separated by a single space or punctuation
mark are now joined. The merge uses the same hunks, so it reports slightly more conflicts.

## Wrong guess

The test first expected a direct upload of 400 MB to count as 400 MB in the diagram. It counts 200 MB, because an
uploader passes half on. The page's legend had the same gap, and now states the rule.

## Speed

No page's time grew with the catalog beyond the noise, except search (median 24 ms, then 61 ms at 2 million videos).
The one large gap is the first search, which waited about 5 minutes for the index. [search.md](search.md#the-first-build) has
what was done about it.
