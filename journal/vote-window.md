# Votes wait at their edge

In 0.3.0 no layer owned a vote. A batch was copied after 350 ms, a lane said `retry` after 550 ms, and the edge gave up after 1 s, just as the client sent the vote again.
A lag of 1 s in a finale then kept the tally's links full for good, and 44 to 80% of the votes never counted. An earlier prototype showed that removing the duplicates alone cures
1 run of 9, and that a fixed window cures 9 of 9 on one link speed and fails on a narrower one. So the window follows the answers' delay.

## The window

It doubles while answers take under half of its target, creeps up in equal steps below the target, and halves above it. We tried three ways to learn a path that is simply long, on a model of one bottleneck:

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
