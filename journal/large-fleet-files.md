# Reading a large fleet file

**Problem.** A node read an edited file on its event loop, and counts as silent after 0.35 s. So one edit of a large fleet's file made every node look dead at once.

The file here has 3,000 machines, 24,940 nodes and 788 cells, in 3.3 MB. One node of each role ran on four cores and took up two edits. The figure is `loop_longest_turn_seconds`, over three runs.

| Step | Longest turn | Resident memory |
|---|---|---|
| Before | 0.47 to 0.68 s | 135 to 150 MB |
| A thread reads and checks the file, works out the placement, the addresses and the digest, and frees the old ones | 0.007 to 0.014 s, but 0.30 to 0.36 s on the stage node | 179 to 195 MB |
| The stage finds its own tally cells in one pass | 0.007 to 0.014 s | The same |

The first guess, that parsing was all of it, was wrong. The stage went over all cells for each of twice as many turns, for each shard, also at its start. Measuring every role showed it.

A faster parser or a shorter format would only have moved the limit. The reading thread has a niceness of 5, since all of a machine's nodes read at once. `duelcast fleet` takes 14 s to plan 3,000 machines from nothing, which was left as it is.

## TLS between regions

Refusing a fleet with regions and no `link_tls` would have been simplest, but makes every link inside a region pay for TLS, and needs an authority. Both ends now derive one Ed25519 key from the node secret and accept only that key.
A listener must know before the first byte whether TLS comes, and goes by the caller's address. That is why no address may be in two regions.
