# Agreed cuts

## The problem

A segment must have the same bytes on any mixer, also after a crash, and a cold layout must cost no keyframe request.
So mixers cannot each decide which chunk was on time or what the bar showed. Something has to decide once, durably.

The stage does: twice a second its log commits a battle's inputs, and a segment is a function of those and a layout.
This came from the starting design, and no rival was built. The decisions below are those made inside it.

## The log holds decisions, not cuts

A log step says only "cut battle 7 now, stale or not, these seats skip a chunk". Every replica derives the cut from its
own copy of the queues and counts. Chunks and cuts wait for a 25 ms tick and share its entry. A chunk matters only at a
cut, and cuts fall on ticks, so the wait delays no picture. The lanes' counts wait for a tick too, and voters' answers wait for
them: see [vote striping](vote-striping.md).

Applying a cut with four 1 KB chunks took 2.4, 2.8 and 3.2 us in three runs (4,000 battles in one shard, no disk or
network, a busy shared machine). At 80,000 cuts a second that extrapolates to a quarter of a core for each copy of the fleet's
state. A snapshot of that shard held the node's thread for 75 ms, although its 496,000 chunks are shared and not
copied. That is why a shard takes at most 4,096 battles. A few hundred is the intended size.

Chunks stay slices of their log entry. The first plan was to copy them, so that one chunk could not pin an entry. But
all the chunks of an entry die within about 2 s of each other, because a held chunk turns into a placeholder.

## How long a host's queue is

Simulated: 100 hosts for 120 s, 500 ms segments, 0 to 100 ms of jitter, and 1% of chunks 700 ms late. The wait runs
from the end of a chunk's capture to its cut's arrival at a mixer. One seed.

| Queue | Held tiles | Wait p50 | Wait p99 |
|---|---|---|---|
| One chunk | 3.52% | 285 ms | 542 ms |
| Two | 0.84% | 601 ms | 985 ms |
| Three | 0.56% | 836 ms | 1,284 ms |
| **Two, dropping a spare one** | 1.14% | 391 ms | 842 ms |

A plain queue only ever deepens: each stall leaves a chunk in it for good. So when a second chunk has waited 125 ms
before four cuts in a row, the leader drops the older one. That keeps most of both benefits.

## The cadence

Each battle has a slot in every period. A late cut is made at once and the slots that it overran stay empty, so there
is no drift and less than a period of backlog. A new leader takes its slots from when it applied each newest cut. That is
never too early, so voting lasts at least `voting_s` of real time without any wall clock.

Cutting at once proved wrong after a long outage: the whole-cluster simulation (seed 26) showed a first cut with the counts
from before it. That cut then waited for the lanes to report. The wait went when votes came to be acknowledged only after
the stage has committed their counts.

Only one cut of a battle is in the log at a time. If a commit takes longer than a period, the picture slows down.

## Which connection of a host is newer

Ordering the openings through the log is not enough. An edge that was cut off can deliver an abandoned opening after the
host has gone on elsewhere, and would displace the live feed. So a feed first reads the battle, which it needs for the
token anyway, and that read gives it a ticket. The highest ticket wins, whenever its opening arrives. An abandoned *read* that
arrives late still wins if its edge has not yet seen the connection close; the edge gives it 3 s.

## Results

A battle is *settled* a window after its end, which gives it the shard's next result number, and every replica writes it
to SQLite. It is *retired* from memory once a majority has written it and its vote IDs have expired.

The state machine cannot look into SQLite, yet a retried create must not restart a retired battle. So the leader
searches its store, and the step says up to which number it searched. If the shard has retired beyond that, the step is
refused as `unavailable`. The same check stops a replica with an old or empty store from calling a battle unknown before it
has copied the missing pages from a peer.

A final that the platform has not taken stays in the replicated state as an ID only, so a dead webhook holds no
battles in memory. Past 100,000 in a shard the oldest is given up.

A wrong guess: the first test of an emptied store expected a refusal, and got the right result instead. The log had not been
trimmed, so the replay had stored the battle again. The tests now trim the log first, and count the copied pages.

## Departures from the starting design

- **A battle's lanes are in its ballot, not in its ID.** The stage picks them at the creation. Edges read the battle before
  its first vote in any case, an ID stays 16 bytes for any number of lanes, and an ID minted long ago cannot name a sick
  tally cell.
- **Cut 0 comes at the creation, and cut 1 up to a period early.** That spreads battles that are created together.
- **Voting closes between two cuts**, when its time is up, and not at the next index. The cut that would have closed it
  can then show the result, a period sooner. If the leader dies just then, that cut closes it.
- **The wall clock decides one thing:** when a stored result is old enough to drop. A clock that is days fast drops
  results that many days early on its node.
