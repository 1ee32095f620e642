# The log on a full or slow link

## The problem

In the vote jam the log filled the link by itself. It could have 8 MB under way for each log and follower, and counted only what had not left the process.
At 30 Mbit/s the pulses waited behind that for longer than an election timeout.

## The window

One `Window` for each peer covers all logs, entries and snapshots, and aims at 60 ms of queue.

| Choice | Why |
|---|---|
| A receipt of its own, not the acknowledgement | That waits for the disk, so a slow disk would shrink a healthy link's window. The disk keeps its own bound of 8 MB |
| The receipt rides on pulses, and says how long it waited | A packet for each would double the log's answers. It leaves at once only when half of the sender's window waits for it |
| No second connection for pulses | The queue that matters is in the network, and both would share it. Not built |
| Logs take turns at the window | Otherwise one snapshot starves the rest |
| A `Budget` for starting snapshots | Each start copies the state, and a member that restarts every 0.15 s asked for one each time |

A vote says where its sender's log ends, and the new leader asks the others before it sends. A snapshot goes on after a reset, and a leader does not give way during one. If the leader dies, it begins again.

| Run | Result |
|---|---|
| `vote-jam` at 30 Mbit/s, 0.3.0 | All votes counted in 0 of 8 runs, by an earlier study |
| The same with this window alone, before votes had theirs | 1 of 1 |
| `vote-jam` at 30 and 20 Mbit/s and `disk-jam`, with both windows | 3 of 3 each |
| `disk-jam` with this window alone | Still failed, with 301,000 of 902,500. Its loop is the edges' resending |
| Five simulated members flooding links of 20 Mbit/s | No election and no reset, at over 80% of what the links carry. With a window of 4 MB or more, the test fails |

My first form sent a receipt after every 8 KB. In the votes' benchmark on 32 idle cores, the change as a whole then cost 3%: 6.72 against 6.91 million a second, as medians of four runs.
I suspected the marks. But without them the median of six runs was 6.19 million against 6.27, with a fixed window of 16 MB 6.34, and without hurried receipts too 6.58.
Receipts that follow the window's size gave 6.74 against 6.50 million, in six runs each.

A single entry is never split, so one that takes a link over 300 ms still holds up the pulses.

## Elections

A seed showed a shard without a leader for as long as a lag of 150 ms lasted. Members stood again before their answers could arrive. Pulses now measure the round trip, and a round lasts two at least.
From a leader's silent death to the next commit, in 10 simulated runs each on three and on five members:

| Lag each way | Before | After |
|---|---|---|
| 50 ms | 0.70 to 1.65 s | 0.70 to 0.76 s |
| 150 ms | 2.1 to 4.2 s | 1.60 to 1.66 s |
| 400 ms | No leader in 10 s | 3.9 s |

Longer fixed timeouts would slow every failover. The round trip is read when the timer fires and not when it is set, because the first pulses after a blackout are seconds old.
