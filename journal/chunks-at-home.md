# A battle is led from its home

## The problem

A chunk went from its home to a shard's leader elsewhere, to two more members, and back to the home's mixer. `bench/run roofline crossings` counted 3.99 crossings of each byte on 40 machines. The two spare copies need 2.

## What each change gained

Five network namespaces with packets of up to 60,000 bytes played 500 thin battles, 4,000 viewers and 1,250 votes a second, at 500 ms, on four cores. **Each row is one run.**

| Build | Packets a second between machines | Of those, among stage members | MB/s | Camera to screen, p99 |
|---|---|---|---|---|
| 0.8.0 | 24,283 | 5,632 | 32.7 | 1.82 s |
| Led from home, with this release's other changes | 14,736 | 4,922 | 19.9 | 1.52 s |
| **Copies also wait for the log's beat of 25 ms** | **12,222** | **2,996** | **19.9** | **1.51 s** |
| A beat of 50 ms | 13,434 | 3,023 | 20.3 | 1.52 s |

The shorter way to the screen comes from hosts who are in step, and not from this. The trial's beat began with two chunks in 25 ms. The built one begins with eight, where this load has 19, and has [its own figures](#the-built-beat).
`feed_crossings` is now 2.02. Framing a segment in place saves one copy, and was not timed by itself.

### The built beat

The same load for 10 s, with the beat compiled in and out. These are a machine's packets both ways, so 2.5 times a figure is the fleet's.

| | Packets a second | Over 0.8.0's 9,727, of one run | Camera to screen, p99 |
|---|---|---|---|
| Without | 5,362, 5,443 | 0.55, 0.56 | 1.47, 1.40 s |
| **With** | **4,793, 4,761** | **0.49** | 1.48, 1.52 s |

So it saves 12% of the packets. The nodes took more CPU in both runs with it, but other tenants stole up to 0.7 and 1.2 cores in just those, so the runs say nothing about CPU.

A model that wrote neither change read both, and found no way to a wrong answer or a lost chunk. It noted:

- A copy leaves on one tick, so its digest joins the entry of the next. The beat thus costs a whole tick of 25 ms, and not half of one. No tap waits for it.
- A leader near eight chunks a beat goes on and off it. That is 25 ms of jitter, and a feed keeps five times as much to spare.
- If every home leads all its battles, machines without edges all take the first stage cell for their own. That only gives that cell more links.

`ChunkBeat.*` now covers a quiet leader, a busy one, and one that dies while chunks wait. Without the beat, the busy one sent 768 times in place of 80.

### Mixing into one buffer

A mixer still copies a track into its frame, and the frame into its message. At full bitrates, all its copies together are 7% of its time and 1.3% of the nodes', and that includes composing the synthetic picture.
The first copy would need every codec to write behind a header of unknown size, and the second needs messages in pieces. Neither was built.

## Choices

- Five neighbouring homes form a cell. Up to four homes that would not fill one have no member.
- A home keeps its battles only up to 1.5 even shares for each shard that it leads. The rest, and the battles of homes without a member, fill the other cells evenly. So an older fleet gains without an edit.
- A home's loss is now always its battles' election too.

## What went wrong

- In an older fleet, a home's cell is no longer its stretch's. Its votes then went to tally cells that counted as far, and the growth test saw a relay's links grow 1.58 times. A home's tally cell now follows its stage cell.
- The new placement exposed an old weakness. A relay deep in a tree heard only relays, took their loss for its own network's, and held its edges up for 10 s. One viewer lost timely votes, and was counted as unheard. Such relays now keep a link to their stage cell.
- `Calls.AFarEdgeWithABacklogOrTheRelaysAboveIt/Flaps` failed once on the way: a backlog of 10 s took 35 s on a slow disk. It passed after the relays' change, which probably only shifted its timing. The cause was [traced later](bugs/copies-slow-a-backlog.md).

## How far from the hardware

Before these changes, a chunk of 2.5 Mbit/s cost 2.3 to 2.7 ms in all nodes, and the probe 0.18. At that benchmark's 240 chunks a second, wake-ups and the logs' syncs head the profile, and copies are a few percent.
Of the packets that are left, half carry votes, and a quarter pass between edges.
