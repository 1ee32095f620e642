# Vote striping

Three million votes a second land on two counters, and each must count once however often it is retried. The counters
are not the hard part. The hard part is remembering 30 million IDs exactly, on three disks, without ever stopping.

Unless a section says otherwise, figures are from single runs on a shared 32-core Xeon VM that was busy with other work, at
load averages from 5 to 60. They rank the options, and are not claims: those are in [performance](../docs/performance.md).
`ninja micro_benchmarks` builds `id_set_bench` and `lane_bench`.

## Stripe by vote ID

A keyed hash of the vote ID picks one of the battle's six lanes, so a retry meets the lane that knows it, whichever edge
it comes through and whichever host it names. We rejected two other stripes by reasoning, without building them.
Striping by edge needs a second, global pass to find retries. Striping by host gives two stripes, and counts a changed
choice twice.

## The first ID set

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
| The same, with swept pages given back | 6 | 85-106 | 32-35 | 11-13 | 72-101 |
| The same | 1 | 59-61 | 35 | 0.6-1.1 | 33-34 |
| The same | 30,000 | 132-134 | 42 | 0.9-2.2 | 61-65 |

The six-set rows ran while the machine was at its busiest. A set of five IDs takes about 540 bytes, against 290 for
Abseil and 800 for Boost.

Records of 17 bytes go into append-only blocks, and a table of 8-byte slots finds them. A snapshot is then a list of
shared blocks, with no copy. The table doubled in one sequential sweep, so a lookup read one table even during growth.

What we got wrong:

- **We measured the wrong pause.** With a fast sweep no batch took over 21 ms, yet a real cluster stalled for a second.
  A battle's six lanes fill at the same rate, so all six doubled within the same tenth of a second. The stretch column
  shows that. We made the sweep ten times slower, and had each set start it at a load that its key picked.
- **Huge pages are not always cheaper.** Clearing memory that this VM had used lately cost 0.09 ns a byte on huge pages
  and 0.4 on small ones, but in a fresh process clearing was half of the insert's time. A lane took 88 ns a vote on small
  pages, 94-120 on cold huge ones and 68-71 on warm ones. We kept huge pages.
- **The first sweep lost an ID.** The insert that triggered growth could wrap into the sweep's first slot and move too
  early, so a retry soon after counted twice. The benchmark's exactness check found it, among 30,000 sets. A test now
  covers it.

## The second: touch each page once

With that set the cluster carried 3.4 to 4.2 million votes a second, at 710 ns of CPU each. One profile of all nodes:

| Share of CPU | First set, 707 ns a vote | Second set, 465 ns a vote |
|---|---|---|
| The kernel clearing pages | 34% (243 ns) | 26% (122 ns) |
| Finding and inserting, with the rest of applying | 22% (152 ns) | 24% (111 ns) |
| Growing | 6% (42 ns) | 3% (15 ns) |

A doubling table touches twice the memory that it ends with, and on this VM a page that has not been used lately costs
about 1.4 ns a byte, presumably because the host has to supply it. We had planned only to move that cost to a worker.
Avoiding it came first:

- **Linear hashing over parts of 64 KB.** A split takes two blocks and frees one, which the next split reuses. Nothing is
  thrown away, and growth is spread so evenly that the lanes need no stagger.
- **Buckets of one cache line**, searched without a branch, in place of linear probing over single slots.
- **One pool of huge pages** for all sets, small ones too. It gives nothing back, so a node keeps the memory of its
  largest finale, and the next finale touches no new page.
- **A worker touches the next 32 MB**, so what clearing is left does not happen on the loop.

Those four, with the two changes below, gave 9.9 to 12.2 million votes a second. We did not time them one by one. The cost
is 275 to 290 ns a vote right after another run has freed its memory, and 375 to 520 otherwise.

- **No snapshot of a growing lane.** It would be as large as the log that it replaces. Eighteen of them, at nearly the
  same moment, doubled what the disk had to write.
- **An edge makes one call of a whole bulk message**, and keeps each battle's lanes in a small table. It had made a
  call, a callback and several cache misses for each battle in the message. Over 5,000 even battles that was 553 ns a vote, and
  is 285.

Half of applying is now waiting for a bucket. Loading later buckets while deciding earlier ones gave little: 40 ns against
42 for one battle, and 78 against 87 for 5,000. We did not build followers that keep no index, which would spare two
thirds of that work: a failover would then wait for an index of millions of IDs.

Restoring a snapshot costs as much as inserting its IDs, so it goes in shares of 30,000 between turns of the loop.

## Many battles

One batch holds a lane's votes for all battles, and names a battle only where it changes: 17 bytes a vote for one battle,
and 26 when every vote is for another. Relays merge batches by joining them, and the log stores the same bytes.

Applying a vote among 5,000 battles first cost 201 ns, against 125 for one battle. Most of the difference was cache
misses in finding the battle. Prefetching in passes over 48 votes, with the battles' records packed in a pool, gave 145
against 121. With the second set and memory that was used before, it is 78 against 40.

An edge sends a vote at once when it is idle. The wait after a flush grows with the votes in it, up to 5 ms. With 16 edges
or more, batches under 200 votes go through a relay. These thresholds come from arithmetic on message counts.
`fleet-growth.md` has the way from there.

## Counts before answers

It took three designs to keep an acknowledged vote in the bar when its cell then loses its majority.

1. The first had a lane *send* its counts before its answers. A cut can lose the counts and let the answers through.
2. Then answers waited up to 150 ms for the stage's leader to *confirm* the counts. It held them only in memory until the
   next cut, so if it died too, they were gone. And votes that came while the stage had no leader were answered unconfirmed.
   Asking the cell's survivors cannot close that gap: a minority need not have the entry, and the whole cell may be cut off.
3. Now the stage confirms only what it has **committed**, and no timeout releases an answer. With the second design's early
   confirmation put back, 22 of the 48 runs of the two `LeaderDies` tests of this fail.

This departs from the design, and has a price. While a battle's shard has no leader, its votes are saved but answered
`retry`, after 550 ms at first and then at once, so that they hold up no other shard's. Its picture stands still then anyway.
An acknowledgement also waits for a second commit: the median at 3 million votes a second rose from 6 ms to 21. Counts
ride on the stage's 25 ms tick, or on half a tick when thousands of votes wait, so a quiet stage makes no extra syncs for them.

- A confirmation names a shard, a lane and a log index, so it is true whoever carries it. When a stage cannot reach a lane's
  leader, it takes the counts from a follower, which passes the confirmation on.
- A tally node reports in rounds, with one message for each stage node. The pause after a round grows with its size, up
  to 80 ms. Without that, votes spread over 5,000 battles would cost nearly one report each; with it they cost about 0.1.
- Every replica of the stage now applies each report. Over 5,000 even battles the stage went from 179 to 248 ns a vote,
  before it overlapped the cache misses of a group of reports.

The close came to rest on these confirmations later, and answers to wait by shard: see `the-close.md`.

## A thin stream of votes

At 1,000 single votes a second each had a commit of its own, and the three tally nodes used 34 CPU seconds a minute,
against 0.7 when idle. A node's lanes now propose together, at most every 20 ms unless 10,000 votes wait. That took it to 6.3.
The first vote after a pause still goes at once.

## Overload

Each of these is answered `retry`: more than 500,000 votes waiting at an edge, a million at a relay, or 4 MB in a lane's
log. [Vote limits](vote-limits.md) has the bound on IDs.

At twice the capacity, viewers' votes were refused along with the bulk ones, and their p99 was 3.1 s. They now travel in batches
of their own, and bulk votes are refused first, from 250,000 at an edge and 3 MB in a lane. Their p99 fell to 0.19 s.

## On a quiet machine

The system before the second ID set and the third way of confirming (1cabd5d) ran in turn with the one after (e0b8056), on
an idle 32-core EPYC VM, three times each, under one client.

| | Before | After |
|---|---|---|
| Votes a second, flat out | 3.9, 7.1, 8.0 million | 9.2, 8.6, 9.1 million |
| CPU ns a vote, flat out | 817, 543, 450 | 410, 440, 404 |
| CPU ns a vote at 3 million a second | 979, 1,107, 987 | 623, 702, 680 |
| Ack p99 at 3 million a second, ms | 26, 28, 28 | 33, 33, 33 |

The gain is smaller than on the busy VM, and we had guessed otherwise. The old set's first run, presumably on memory never
touched, is the only one as slow as it was there. The waits of 100 ms and more that we had blamed on table growth did not appear.

Two goals are missed.

- **A twelfth of Redis's CPU.** We reach 1/7.9, and would need 290 ns a vote. The three replicas of the tally alone take 294
  to 321, the edges about 100 and the stage 15. On the busy VM about half of the tally's share was cache misses in the index and
  clearing pages. Followers without an index are the one large saving that we can see.
- **5,000 battles at 1.5 times the cost of one.** They cost 1.8 to 1.9 times. Of the extra 555 to 690 ns, the edges take 155
  to 196, the stage 210 to 245 and the tally 190 to 250. A battle's ID and a lookup come with nearly every vote, a vote
  touches about twice as many cache lines, and all three stage replicas apply about 0.1 reports for it. The figure also holds what
  it costs to cut, close and read 5,000 battles, which we did not measure apart. On the busy VM the ratio was 1.86 before and
  1.56 after, in one run each. Longer rounds of reports would lower it, at the price of slower answers.
