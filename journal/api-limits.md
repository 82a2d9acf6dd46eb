# Limits of the API

Idle connections without a token used up the file descriptors of the store, 31 unfinished torrent uploads ended the process
under a 4 GiB limit, and abandoned searches occupied every blocking thread.

- Refusing connections at a limit would let any local process lock the user out, and an idle timeout would break clients
  that keep a connection. So a new connection replaces an anonymous or idle one.
- A budget for torrent uploads would have to exceed 100 MiB to admit one. They are scanned as a stream instead. The earlier
  bencode library needed the whole file and refused unsorted keys, so the scanner is the project's own.
- Uploads have their own threads, searches share two, and queued work is cancelled when its client disconnects.

Only this design was built. One run had 55,619 videos, a data limit of 512 MiB and 1,024 descriptors. It opened, in this
order, 31 unfinished torrents of 98 MB, 100 abandoned searches, 100 unread exports, a stalled import, 300 unfinished bodies
of 1 MB and 2,000 idle connections. Private memory rose from 7 to 52 MiB, and another call took 1 to 5 ms after each step.
