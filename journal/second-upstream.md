# Ask a second upstream

## The problem

A late subscription dropped its upstream and then looked for another. Dropping was the harm, so rules grew round it: a node that answered
a ping got 700 ms, three unanswered pings began a deaf spell, an excuse followed the spell, and a stream went only to and fro between
two choices. A mixer that talked but could not reach the stage defeated them all. Its viewers waited over 2 s, and every 2 s the stream went home
to the same mixer. `src/delivery` had 16 time constants.

## The options

| Option | Rule | Commit |
|---|---|---|
| Leave first | As above | `39e465f` |
| Race | At 120 ms, subscribe at a second node that has answered a ping, and keep whichever delivers first | `c482789` |
| Stand by (chosen) | The second only reports its cuts. Move if it has had the missing one for 120 ms, and the first is not at work on it | `1c3e26b` |

`tests/sim/upstreams_test.cpp` played each case with ten seeds, on five edges, two relays and 3 to 12 mixers, with thin synthetic media. A wait is the
longest between two segments at any viewer: 500 ms is on time, and a player stalls at 800 ms.

| Case | Leave first | Race | Stand by |
|---|---|---|---|
| A mixer cannot reach the stage: wait, ms | 2,110 to 2,950 | 490 to 580 | 490 to 590 |
| A relay cannot reach the mixers: wait | 490 to 1,050 | 490 to 650 | 500 to 620 |
| No edge reaches any of 12 mixers: wait | No picture | 610 to 830 | 630 to 830 |
| Two of three mixers cannot reach the stage: wait | No picture | 1,350 to 1,670 | 1,330 to 1,650 |
| Mixing takes 1 to 250 ms at random: mixed for each watched | 1.00 | 1.10 to 1.15 | 1.00 |
| The stage freezes for 10 s, and later a mixer dies: mixed | 1.03 to 1.05 | 1.14 to 1.24 | 1.00 |
| All mixers freeze for 0.8 s: mixed | 1.01 to 1.17 | 1.05 to 1.16 | 1.00 to 1.02 |
| The same: moves | 174 to 216 | 49 to 58 | 0 |
| Each edge's network stalls for 0.6 s: moves | 1 to 11 | 0 to 21 | 0 |

The first two columns divide by the segments that viewers had received, and the last by the cuts. Viewers who are still behind after a freeze raise the first
measure by a few percent, so the two rows with a freeze flatter the last column by about that much.

The race is the usual hedged request, and the simplest. It lost because lateness mostly has a common cause. When the stage or all mixers are slow, both
racers get the cut together and both mix it, and the streams that the second wins stay doubled until they go home. A budget could not cure that, since one
dead mixer needs all its streams to ask at once. Standing by costs one more round trip between nodes, and two more messages, Poll and Coming.

The budget remains, because a node that stands by fetches the battle's chunks.

## Time constants

The count is of the named `Duration` constants in `src/delivery` that have a number of their own, with any that moved to `src/model/deadlines.h`.

| | Count | Names |
|---|---|---|
| Before | 16 | Late, PingTime, PingShared, Patience, RememberRefusal, LongestBackOff, Settle, LongestDeafness, KeptIdle, LeastRetry, Keep, SpareBurst, PushEvery, BatchCost, Memory, Overhead |
| After | 8 | LateUpstream (in `deadlines.h`), Settle, Retry, AskEvery, PushEvery, BatchCost, Memory, Overhead |

A look is half of LateUpstream and the patience half of Settle. Caches keep a picture for as long as an edge may send it, and a burst may last
as long as a segment may be late. Ages on cuts also removed the mixer's two guesses at whether it had been frozen or cut off.

The code is no shorter than before. It has fewer rules, but also finds relays and far mixers, and goes home without dropping its upstream.

## What went wrong

- After a node's own stall, links come back one by one. The first pong drew up to 28 requests from 100 streams while the late segments were still on their way.
  A node now counts as answering only if its pongs were prompt for a whole look.
- After an outage the second got an old cut a moment before the first, and looked far ahead: 47 to 61 needless moves. A cut's age now counts only if
  the second had it when it was asked.
- A subscription's first segment can be most of a period old. Timing the next from its arrival made a tap at a starved mixer miss a boundary.
- An edge pings for other reasons too. Taking such a pong for an answer marked the best choices as never answering.

## Slow mixers

Bridges brought a collapse of their own. In `explosion.toml` at 0.00005, on a shared machine at load average 90, the old code fell 12 s behind and stalled 4% of
the time. The new code stalled 46%, and mixed 1.70 segments for each one watched. A queue that is over 1.5 s long finishes every picture just after
the edges have given up on it, and bridges waited behind that queue. `tests/sim/overloaded_mixers_test.cpp` gives the mixers time for 75% of the pictures:

| Share of pictures that viewers get | One mixer | Three mixers |
|---|---|---|
| Pictures stay queued, and bridges take turns with them | 2% | 19% |
| A picture is dropped after 750 ms (chosen) | 73% | 31% |

Two mixers give 57%. The case of three misses the test's bar of 50%, and is not in the suite. There a mixer is 40 times slower than the estimate, admission believes
in 5 times at most, and so streams keep going home to it while the third mixer idles. The simulator also charges a batch of bridges as much as a picture.

## Going home together

On 64 machines the top battle mixed 1.24 segments for each one watched. When its home returned, the home's mixers and the fallbacks both had nearly all 600 renditions for six seconds.
Each of six relays moved a tenth of its streams a period, in an order of its own, and a rendition is mixed twice until the last has moved. Small rehearsals gave 1.03, presumably since few relays there share a rendition.

Once the budget holds streams back, each rendition now moves at every eighth index, which is the same on all nodes. In the simulator the 8 s after a return fell from 1.36 times the calm work to under 1.1.
Using those turns always, with no budget, was simpler. But a node with few streams then stayed up to eight periods at a worse choice, and three tests of slow machines failed.

## What is left

An edge that stands by at a relay makes that relay subscribe for real. If the battle's mixer looks dead just then, the relay picks another, which
is the 2% that is wasted when all mixers freeze. With two starved mixers in a row, the picture stops for about a second.
