# Vote striping

Three million votes a second land on two counters, and each must count once however often it is retried. The counters
are not the hard part. The hard part is remembering 30 million IDs exactly, on three disks, without ever stopping.

All figures are from a shared 32-core Xeon VM that was busy with other work, at load averages from 5 to 60. They rank
the options, and are not claims. `ninja micro_benchmarks` builds `id_set_bench` and `lane_bench`.

## Stripe by vote ID

A keyed hash of the vote ID picks one of the battle's six lanes, so a retry meets the lane that knows it, whichever edge
it comes through and whichever host it names. We rejected two other stripes by reasoning, without building them.
Striping by edge needs a second, global pass to find retries. Striping by host gives two stripes, and counts a changed
choice twice.

## The ID set

30 million random IDs in batches of 500, 1% of them retries. A stretch is 300,000 inserts: a node that needs more than
100 ms for one falls behind a finale. Ranges are over two or three runs.

| Design | Sets | ns an insert | Bytes an ID | Longest batch, ms | Slowest stretch, ms |
|---|---|---|---|---|---|
| Abseil flat map | 1 | 152-156 | 56 | 1,140-1,360 | |
| Boost flat map | 1 | 112-116 | 53 | 960-990 | |
| Abseil flat map, one run | 6 | 120 | 42 | 134 | 803 |
| Boost flat map, one run | 6 | 99 | 40 | 125 | 759 |
| Sweep of 64 slots an insert, no prefetch | 1 | 110-122 | 35 | 5 | |
| The same with prefetch | 1 | 67-117 | 35 | 5-9 | |
| The same | 6 | 84-142 | 31 | 9-21 | 478-655 |
| Sweep of 6 slots, lanes staggered | 6 | 83-106 | 33-34 | 8-10 | 63-124 |
| **The same, with swept pages given back** | 6 | 85-106 | 32-35 | 11-13 | 72-101 |
| **The same** | 1 | 59-61 | 35 | 0.6-1.1 | 33-34 |
| **The same** | 30,000 | 132-134 | 42 | 0.9-2.2 | 61-65 |

The six-set rows ran while the machine was at its busiest. A set of five IDs takes about 540 bytes, against 290 for
Abseil and 800 for Boost.

Records of 17 bytes go into append-only blocks, and a table of 8-byte slots finds them. A snapshot is then a list of
shared blocks, with no copy. The table doubles in one sequential sweep, so a lookup reads one table even during growth.

What we got wrong:

- **We measured the wrong pause.** With a fast sweep no batch took over 21 ms, yet a real cluster stalled for a second.
  A battle's six lanes fill at the same rate, so all six doubled within the same tenth of a second. The stretch column
  shows that. The sweep is now ten times slower, and each set starts it at a load between 1/2 and 2/3 that its key picks.
- **Huge pages are not always cheaper.** Clearing memory that this VM had used lately cost 0.09 ns a byte on huge pages
  and 0.4 on small ones, but in a fresh process clearing was half of the insert's time. A lane took 88 ns a vote on small
  pages, 94-120 on cold huge ones and 68-71 on warm ones. We kept huge pages.
- **The first sweep lost an ID.** The insert that triggered growth could wrap into the sweep's first slot and move too
  early, so a retry soon after counted twice. The benchmark's exactness check found it, among 30,000 sets. A test now
  covers it.

Giving swept pages back made no difference in time that we could measure. It stays because it lowers the peak of memory.

## Many battles

One batch holds a lane's votes for all battles, and names a battle only where it changes: 17 bytes a vote for one battle,
and 26 when every vote is for another. Relays merge batches by joining them, and the log stores the same bytes.

Applying a vote among 5,000 battles first cost 201 ns, against 125 for one battle. Most of the difference was cache
misses in finding the battle. Prefetching in passes over 48 votes, with the battles' records packed in a pool, gave 145
against 121.

An edge sends a vote at once when it is idle. The wait after a flush grows with the votes in it, up to 5 ms in a small
fleet and 20 ms with 300 edges. With 16 edges or more, batches under 200 votes go through a relay. These thresholds come
from arithmetic on message counts, and have not been tuned on a large fleet.

## Counts before answers

The design had a lane *send* its counts before its answers. That is not enough: a cut can lose the counts and let the
answers through, and if it also takes the cell's majority, nobody reports them again. So answers wait until the stage
node *confirms* the counts. This adds a round trip to each acknowledgement. The wait ends after 150 ms, and is skipped
from then until that stage node has caught up.

- A tally node reports in rounds, with one message for each stage node. The pause after a round grows with its size, up
  to 80 ms. Without that, votes spread over 5,000 battles would cost nearly one report each; with it they cost 0.08.
- Followers report only when asked: by a new stage leader, or twice a second about a lane whose leader is silent.
- One gap remains. If a cell loses its majority and the stage leader dies before it commits the confirmed counts, the new
  stage leader has only what the surviving replicas have applied. The final is not affected.

## Overload

Each of these is answered `retry`: more than 500,000 votes waiting at an edge, a million at a relay, or 4 MB in a lane's
log, and any new ID on a node that holds `tally_vote_ids`. That last verdict is written into the log entry, so replicas
agree, and known IDs and sealed battles are still answered.

## The whole path

Four edges and one tally cell of three on one disk, with 30 million votes in batches of 500 on a fixed schedule and no
retries. The load average was about 50 on 32 cores, so the waits say little. CPU is for all nodes of all roles.

| Battles | Offered a second | Counted a second | Answered `retry` | CPU ns a vote offered | Ack p99, ms |
|---|---|---|---|---|---|
| 1, three runs | 3 M | 2.96-2.99 M | 0 | 762-785 | 166-544 |
| 1, two runs | 6 M | 5.0-5.7 M | 5-16% | 442-514 | 599-807 |
| 50 | 3 M | 2.4 M | 15% | 887 | 1,026 |
| 5,000 | 3 M | 2.7 M | 9% | 1,216 | 726 |

The slowest answers come while tables grow. Page faults were a quarter of a tally node's CPU in a profile, and they
happen on its loop, so touching new pages on a worker is the next thing to try. Restoring a snapshot also rebuilds the
tables on the loop, at about the cost of inserting its IDs.
