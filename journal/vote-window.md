# Votes wait at their edge

In 0.3.0 no layer owned a vote. A batch was copied after 350 ms, a lane said `retry` after 550 ms, and the edge gave up after 1 s, just as the client sent the vote again.
A lag of 1 s in a finale then kept the tally's links full for good, and 44 to 80% of the votes never counted. An earlier prototype showed that removing the duplicates alone cures
1 run of 9, and that a fixed window cures 9 of 9 on one link speed and fails on a narrower one. So the window follows the answers' delay.

## The window

This was its first rule, which [slow machines defeated](#on-robbed-machines). It doubles while answers take under half of its target, creeps up in equal steps below the target, and halves above it. We tried three ways to learn a path that is simply long, on a model of one bottleneck:

| The path's own delay is | Outcome |
|---|---|
| The least delay seen, starting at the target | 16 senders on 400 kB/s queued for 387 ms, with a target of 100 ms |
| 0, and at the smallest window the delay less half a target | Short queues, but a path of 300 ms was only 50% used |
| 0, and at the smallest window the whole delay | Short queues, and that path is over half used. Chosen |

There is one window for each lane and shard. One for each cell would learn faster, but a dead shard's batches would fill it and starve the others (reasoned).
The target is 400 ms, since the batching waits alone may take 180 ms, and a calm peak must still double its windows.

## Duplicates

A resend at the same edge joins its vote. Only votes that have waited 250 ms enter that index, so a calm edge makes no lookup. We first joined by ID alone, and the auditor found a gift answered
`unknown_host` because its ID had also been sent for a removed host. The host is now part of the key.

Half of the generator's resends go through another edge, where nothing can join them. In a cell of five a logged vote costs eight times the bytes of one that the leader answers alone, so a batch that has waited is marked,
and the leader logs only the IDs that it lacks. We built this with the window, and did not measure it apart. The generator's bulk sender threw late answers away too, and now takes them.

## When to give up

An edge that never gives up holds its voters when only its own way is broken. One that gives up on slowness starts the dials that fed the jam. So it goes by how far its batches have come:
1 s if no node has them, 3 s if a relay has, and 5 s if their cell has or the edge is in doubt. A first version waited 2 s in the first case too, and a starved edge's votes took 2.16 s against a promise of 2.
With 2 s for a relay, a lag of 150 ms could stall a line and put a close off by 4.5 s. A viewer's vote is kept after `retry`, because its link may fail before it can send it again.

A relay first returned a batch after 2 s. The edges sent it again, which made 1,079 batches in an outage against 1,000 without. Relays now keep it as long as edges do.

## Results

On 8 cores, the first run of each jam after this change:

| Jam | 0.3.0 | Now |
|---|---|---|
| Viewers' finale, links of 30 Mbit/s | 90,000 to 252,000 of 454,000 counted | All, with answers within 1.5 s at p99 |
| The same at 20 Mbit/s | Fails | All, within 3.7 s |
| Gifts, with a lag or with stalled disks | Two thirds unanswered | All |
| 400 MB of votes for a battle that the edge must look up | The edge grew by 945 MB | 21 MB |

The price is a copy of each vote at the edge: 102 to 107 ns a vote there against 86 to 90, and 5.8 to 6.0 million votes a second flat out against 5.8 to 6.6, in three runs each on those 8 cores.

## On robbed machines

On 64 machines whose cores other tenants took in bursts, the top battle's votes waited 12.5 s at p99, and those of a quarter of the peak 4.1 s. The tally nodes that we traced were at most 73% busy in its finale.
Two of the top battle's five lanes carried about half of their votes, and the other three all. Those two passed through machines that had lost 2 to 4.5 cores.
One of them, just as robbed, later carried five times as much. So the way was wide enough, and only its answers were uneven. The window took that for a queue, in three ways:

- One late answer halved it, though a stall makes all answers late at once and leaves no queue.
- An idle window fell straight to 512 bytes, and grew only when it was used. So calm minutes left many at their smallest for the finale.
- Above 200 ms it gained 512 bytes a round trip, where a line needs 6 to 10 kB.

Now it halves only if an answer is late for a batch that was sent after the first late answer, with no timely one between. An idle window gets its first size back.
And a timely answer shows a rate, so the window leaps to what that rate carries in 300 ms. Every flow between nodes uses this one class, and got these rules too.

| The longest wait in the simulator, 4 edges at the peak's rate for a line | Before | With those rules |
|---|---|---|
| A finale after one late answer, on a way of 200 ms | 0.99 s | Under 0.6 s |
| Three stalls of 0.7 s | 3.2 s | Under 1.2 s |
| Stage and tally robbed of over half their time | 2.5 s | Under 1.5 s |

The three rules were not timed apart. Together they also cured [the finales in 5,000 battles](calls-at-ten-times.md#finales-in-5000-battles-are-slow-only-as-they-begin).
These were tried on the model of one bottleneck, whose target is 100 ms:

| Tried | Outcome |
|---|---|
| Leap to the whole target | Of 16 senders one got 2% of another's share. No room was left for the steps that even them out |
| Leap to three quarters, with steps of a fixed size | A latecomer had half as much as the first sender after 30 s |
| The same, with steps that go by the root of the window. Chosen | It had 93% after 15 s |
| Take a delay for the path's own after one late round at the smallest size, as before | 16 senders on 400 kB/s learned each other's queue, which grew to 519 ms |
| After two such rounds. Chosen | 167 ms |
| After two halvings that did not shorten it, at any size | A long path was full after 4.5 s in place of 6. But small senders kept learning the queue of large ones, and it stayed at 300 to 490 ms |
| Unlearn half a target of the path at each halving. Chosen | Once a long path is short again, the queue goes within 40 s. The first rule kept 313 ms for over 80 s. A long path that is full is 85% used, in place of 97% |

**The next run on 64 machines** answered the top battle's votes within 0.88 s. The peak's took 8.7 s, which was worse, and the rig's new figures showed why.
Lanes mostly committed within 50 ms, apart from one that was handed on, but answers took 0.4 to 1.5 s for six seconds, and up to 4.9 million votes and resends queued at the edges.
The top battle's stage leader had crashed, and the next in the order won the election. That member had lost 4.2 cores, had given its own shard away 16 s earlier for that reason, and was resting.
It then kept the shard, since a hand-over needs a member that is under 55% busy. Two changes followed:

- A member that is short of CPU or rests stands last. We first included members that are far from the others, but then an election on a way that is slow for all took two rounds.
- Answers say how long their lane waited for the stage, and the window leaves that out. Fewer votes cannot shorten that wait, since a stage commits counts. Without a word from the lane, an edge
  needs about three seconds at its smallest windows to tell such a delay from a queue. In the simulator, behind a stage that takes 0.7 s, this alone brings the longest wait from 5.0 s to 1.1 s.

A third run then answered the peak's votes within 1.30 s at p99. At most 36,000 queued at the edges, in the second of the crash. Other changes came with these two, and the machines differ from run to run.
In its finale lanes answered in 0.2 to 0.3 s on average, of which the stage took about 0.06 s.

The 1.0 s that the slowest 1% take in calm seconds is not the tally's. In the top battle no calm vote took over 1.02 s, which is two segments, and in the peak's calm seconds lanes answered in 0.1 s on average.
We take it for the viewers whose edges pool their votes, and whose answers then ride on the next segment.
