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
