# More viewers on a core

## The problem

With 32,000 thin viewers, the slowest machines of a fleet were full and broke promises. A profile of `peak.toml` at scale 0.004 put half of all CPU in the kernel.
Nodes were woken for one message at a time, and a mixer passed even jobs of 0.1 ms to its worker and back.

## The choice

- **A busy node naps.** Above 1% busy, it wakes for input once in 5 ms, or in 10 ms in a cell. Eight wake-ups in a row are free, timers stay on time, and it does not nap during a sync or a mix.
- **A mixer with one thread runs jobs of up to 0.25 ms on its loop.**
- **mimalloc** replaces glibc's allocator.
- **Edges and the generator load the next three viewers** while the one before is in a system call.

Against 0.2.0, in turn on a shared machine, 15 s of `peak.toml` without its finale at scale 0.004 and with cells of five. All six runs passed.

| | Viewers a core | Tap to display, p99 | Vote answers, p99 |
|---|---|---|---|
| 0.2.0 | 9,826, 10,568, 10,065 | 0.79 to 0.80 s | 0.064 to 0.068 s |
| With all four | 12,651, 12,009, 12,939 | 0.79 to 0.80 s | About 0.088 s |

The price is 20 ms on a vote's answer, whose limit is 250 ms. Any other call that passes a busy cell can wait up to 10 ms at each hop.
In one run each of `bench/run votes`, a vote's CPU fell from 590 to 419 ns. Its client keeps a fixed number of batches in flight, and the rate fell from 9.9 to 7.2 million a second.
At 3 million a second, the median answer took 48 ms in place of 23, and the p99 was 74 ms in place of 133.

## What was tried

The machine's load average was 30 to 60, so each pair ran at the same time. One run each, mostly at scale 0.002. Under 2% is noise.

| Option | Viewers a core, without and with | Kept |
|---|---|---|
| All other changes since 0.2.0, such as Ready and the vote allowance | 11,669 and 11,786 | They cost nothing that shows |
| Naps from 2% busy, and brief jobs on the loop | 11,786 and 13,484. The machine was overloaded, and both runs failed | Yes |
| Loading viewers ahead | 11,621 and 11,611, then 10,296 and 10,393 | Yes. With shared alarm lists, it saves the generator 16% |
| Huge pages for glibc's heap | 10,551 and 10,772 | No |
| mimalloc with huge pages | 10,674 and 11,322 | Without huge pages, which would have to be chosen before `main` |
| Naps from 0.5% busy | The tally's CPU fell by 17%, and votes took 7 ms longer | From 1%, so that a quiet cell still answers at once |
| Naps during a sync, ended by the worker, and tally proposals on a shared grid of 20 ms | 11,169 and 11,164, then 11,367 and 11,435 | No |
| A stream's readers in an array, to load them ahead | Not measured alone. The profile suggests 0.6% of an edge | No |

The array also changed the order in which readers hear of a segment. That alone took a simulated recovery behind a policer from 2.5 s to 3.5 s, so that figure depends much on chance.

## What is left

85% of a mixer's time is now the scenario's configured work. 78% of an edge's is in the kernel: 57% in sends, which on loopback include the viewer's side of TCP, and 11% in reading
`TCP_INFO`, which mostly loads the socket for the send that follows. A viewer gets one send for each segment, so there is no call left to merge. Syncs are a seventh of a stage member's time and a quarter of a tally member's.

## Wrong guesses

- That the members of a cell would share syncs if they proposed together. It made no difference.
- That the tally napped at 2%. A node's own count of its work leaves out the cost of waking, so it stayed just below.
