# What a vote costs

## A lone vote

In a finale, 71% of an edge's and of the generator's time is the kernel's, mostly for packets. A vote takes four: itself, its answer, and an acknowledgement of each.

| Option | Outcome |
|---|---|
| **In a rush, an answer waits for a segment or further answers until its vote is 0.14 s old** | Built. It never adds to a vote that was slow anyway |
| **Load viewers ahead, eight at a time, at the edge and in the generator** | Built |
| Let the acknowledgement ride on the answer | Not tried. TCP holds it for 40 ms, and a decision takes longer |
| Have clients pool for 90 ms | By computation it saves less than the same wait at the edge, and it delays slow votes too |

This is 9,000 thin viewers on one edge, with 2.7 votes a second each. It is one run of each build, and the two changes were not timed apart.

| | Before | After |
|---|---|---|
| The edge's share of a core | 0.72 | 0.61 |
| The generator's | 0.63 | 0.51 |
| Answers, p99 | 0.10 s | 0.18 s |
| `over_probe_lone_vote`, in runs of its own | 1.28 | 1.13 |

The last figure also has the huge pages that all nodes got meanwhile.

The wait now applies only while the edge's loop is over a third busy. Below that it doubled each answer's time to save CPU that nobody needed. Edges in these runs and in the top battle were half busy or more.

## A batched vote

On four cores of a virtual machine it cost 650 to 730 ns in all nodes, and the probe 402. A third or more is the first touch of fresh pages, at about 3 ns a byte. Another 28% is the lane's count, which mostly waits for its index.

| The index is loaded so many votes ahead | ns a vote on one member, in 1 battle | In 50 | In 5,000 |
|---|---|---|---|
| 16 | 114, 59 | 80, 93 | 151, 151 |
| 32 | 49, 50 | 69, 66 | 139, 164 |
| **48** | **41, 45** | **64, 61** | **134, 118** |

Whole runs varied too much to show that: 527 and 693 ns with 16, and 474, 485 and 650 with 48. Four cores carried about 5 million votes a second.
Followers without an index would save about 28%, by computation. Their leader would have to log its verdicts, and a successor build the index first. That was not built.

## Nine million a second

The benchmark keeps 400,000 votes under way, so its rate is that over the time to an answer. Nine million need 44 ms.

| Change, on four cores | Before | After | Kept |
|---|---|---|---|
| A tally node's nap ends once it would have gathered 0.5 ms of work. The median answer at 3 million a second, one run | 50 ms | 37 ms | Yes |
| The same with 0.2 ms | 37 ms | 37 ms | No |
| The same in all roles | 37 ms | 34 ms | No: edges and stages would wake several times as often at the peak |
| The stage commits urgent counts every 6 ms, and not every 12 | 37 ms | 40, 42 ms | No |
| The index's next bucket is loaded ahead too. ns a vote on one member in 1, 50 and 5,000 battles | 49, 73, 177 | 39, 56, 153 | Yes |

An earlier, noisier pair for the last row gave 130, 85, 187 and 61, 85, 146. These are whole runs on 32 quiet cores, in turn:

| | 0.8.0 | c14b2043 | Aim |
|---|---|---|---|
| Million votes a second | 6.47, 6.38, 6.50 | 6.78, 7.59, 7.41 | 9 |
| ns a vote in all nodes | 428, 503, 431 | 535, 448, 477 | |
| Redis's CPU over ours | 8.6, 7.1, 7.5 | 7.2, 7.3, 7.4 | 10 |

**Both aims are missed,** and the faster index does not show in the whole. On thin `peak.toml` the tally takes 16 to 21% more CPU than 0.8.0's, which is 0.6% of all nodes'. The shorter naps may be why.

By a profile on four cores, the tally has 80% of a vote's CPU and the edges 15%. Of the tally's, 46% is the first touch of fresh pages, and 33% the count, which mostly waits for the index.
Each of three members takes 35 new bytes for a vote, at 3 ns a byte in this VM, which hands its free pages back to its host. One thread touches them, so by computation it also bounds a member at about 9.5 million votes a second.

| What would reach the aim for CPU, by computation | Why it was not built |
|---|---|
| Touching all the memory at the start | It only moves the cost out of the measurement, and takes gigabytes from a quiet node |
| Followers without an index: 180 ns less | A new leader would build one for about a second, in the middle of a finale |
