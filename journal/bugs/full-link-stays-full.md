# A link that is nearly full can stay full after a hiccup

Open. It was once taken for a fault of the test: see the last two sections.

## The first loop

- **Found by** random seed 8000636, and by the largest battle's runs.
- **Showed:** after a blackout of 0.4 s and a lag, a machine's link stayed full, and no vote was answered.
- **Cause:** late answers bring pings, dials and copies of votes. Doubt damps those, but it counts only a machine's first false alarm, so it ended while the alarms went on. Once the queue is a second long, handshakes time out and are begun again, and dials alone fill the link.
- **Fix, in part:** a node is *strained* for as long as false alarms from three machines go on, and then pings, dials and copies as in doubt.
- **Measured** with the hiccup of `tests/sim/full_link_test.cpp`, on 16 machines. These are the seeds of 16 whose busiest machine still had over 1.3 times its packets 20 s later:

| Link in use | Before | After |
|---|---|---|
| 50% | 2 | 0 |
| 58% | 5 | 3 |
| 67% | 13 | 6 |

- **Tried in vain** for the second loop, each on top of that: dials up to 8 s apart while strained; the same only for links with nothing to send; and a gap that doubles whenever a slow connection's handshake times out. Each left the same 6 seeds. Renewing doubt itself broke `Flapping.*`, and longer-lived handshakes did not help.
- **Test:** `FullLinks.StrainANodeForAsLongAsItsFalseAlarmsGoOn` has the new rule alone.
- **Cost:** while peers on three machines flap, a broken link is dialled once a second, and late votes race no copy.

## The second loop

- **Cause:** every wait for an answer was fixed. Behind a queue longer than those waits, healthy peers were called silent, sessions ended and handshakes timed out, and all of that added packets.
- **Fix:** links time their round trips, with a probe about once a second while in use. What exceeds 100 ms lengthens the waits for that machine, the life of a handshake, and the gaps between pings and dials.
- **Measured** with `queue_after_hiccup`. These are the seeds of 32 with a queue of over 0.2 s about 25 s later:

| Link in use | 50% | 67% | 75% | 85% |
|---|---|---|---|---|
| Seeds | 0 | 0 | 1 | 9 |

- **Wrong at first:** the gap between pings was counted from the last message, so a stream of notices kept a link from ever asking. `Links.APeerThatAnswersNoneOfAStreamOfNoticesStaysHealthy` showed it.
- **Test:** `FullLinks.ComeToRestAfterAHiccup`, at 67%. Without the fix no vote is answered in it. `FullLinks.ComeToRestAfterAHiccupThoughNearlyAllWasInUse`, at 85%, is expected to fail. Both judge the queue, since the crowd alone moves the packets by a third.
- **Cost:** a busy relay's pings rise from 58 to 78 a second in `Growth.*`. A node that fails behind a slow link is called silent later by twice the excess, 4 s at most. Two new signals on links, under version 6.

## The third loop

- **Found by** `FullLinks.ComeToRestAfterAHiccup` under `DUELCAST_RESHUFFLE`: 3 of 128 seeds at 67% had a long queue after 20 s.
- **Cause:** work at a fixed rate that slowness itself brings about.
  - A lane whose commits take over 0.5 s is silent, so its stage asked every member for a recount ten times a second, and confirmed each. That was 250 of one machine's 880 packets a second.
  - Slow closes overlap, and each called every 50 ms after each new deadline, with detours. That was up to 400 of 850.
  - Pings are 40% of a calm link's packets, and gave way only from a round trip of 190 ms.
- **Fix:** while a lane's leader is in reach, recounts are twice the slowness apart. A close's eager calls grow 50 ms further apart for each 150 ms of it. The gap between pings grows by it.
- **Measured:** the seeds of 64 with a long queue at 82%. Each row adds to those above.

| Change | Seeds |
|---|---|
| None | 28 |
| Recounts | 22 |
| Pings | 14 |
| Eager calls | 4 |

- Now none of 256 seeds fail at 67%, and 2 of 96 at 75%.
- **Tried in vain:** leaving the witnesses out of eager calls left 22 of 22. Spacing eager calls three times as steeply left the same 4.
- **Test:** `FullLinks.Get*`, one for each rule.
- **Cost:** from a round trip of 250 ms, a close that waits for a last vote can be 50 ms later, and from 700 ms on 200 ms later.

## What is left

The use is measured over 5 s, and a machine that later leads a battle can need half as much again. So the fleets that stay full at 75% may have no room even without a hiccup. They were not traced.

`FullLinks.*ThoughNearlyAllWasInUse` takes a wait that runs out for the known bug only if a link has filled again meanwhile. Any other exception fails it.

## Some fleets that stayed full had no room

That guess was right in part. With no limit and no hiccup, the busiest link of ten seeds reached up to 1.39 times the 5 s that the test took as its level, and "85%" gave it a budget of 1.18.
Of those ten seeds, three stayed full for a minute after the hiccup. Their calm levels reached 1.24 to 1.31.

With the use taken from the busiest 5 s of 30, none of 32 seeds stayed full at 85%. Six had a long queue at one look in the minute after the hiccup, and none at two.
The two tests that were expected to fail were replaced by one that measured so. It demanded 5 s of rest from within 20 s, progress, and no more than 1.1 times the packets over its 16 seeds together.
A crowd that drifts can fill a link for a moment at any time, so it did not demand that the rest falls in one fixed span.

On real TCP a link did stay full, for another cause: [a queue that loses nothing](../load-follows-capacity.md#a-standing-queue-is-a-jam).

## Others stay full although they have room

A model-made review repeated that experiment, and looked at the queues once a second for 40 s.

| The budget is 1.18 times | Hiccup | Seeds | Full between 20 and 25 s | Full for 20 s on end | Over 1.1 times the packets |
|---|---|---|---|---|---|
| No budget | No | 16 | 0 | 0 | 4 |
| The first 5 s | No | 16 | 5 | 3 | 9 |
| The first 5 s | Yes | 16 | 5 | 4 | 5 |
| The busiest 5 s of 30 | No | 32 | 6 | **0** | 4 |
| The busiest 5 s of 30 | Yes | 32 | 4 | **3** | 4 |

So the first two tests do measure drift too, and `CarryNoMorePacketsAfterAHiccup` fails with no budget at all. But the last two rows show the bug.
Seed 1 needs 1.01 times its level without a budget, and has a queue for 4 s with one. After the hiccup it is full from the third look to the last, and so is seed 29 from the first.

The replacement was not as strict: its budget was larger, its rest could fall anywhere, and a mean over 16 seeds hid any one seed's rise. It also failed on seed 1 a quarter of an hour later, after changes that had nothing to do with links.
That none of 32 seeds had stayed full was chance. Both old tests are back, and `FullLinks.*TheirBusiestSecondsLeftRoom` adds the larger budget. All three are expected to fail. Which packets keep those links full was not traced.

## Dials that grow with the fleet

- **Found by** [the whole peak](../whole-peak.md#a-question-for-256-machines), on a machine that had lost 5.5 of 8 cores.
- **Showed:** after the load had ended, its link still had 33,000 packets a second, nearly all SYNs, their answers and resets. 47% were on the nodes' ports, 40% on the clients' and 13% on neither. By the resets' direction, three quarters of the nodes' share came from its own dials.
- **Cause:** each failed link was dialled every 1 to 2 s, so the rate grew with the peers. We infer that the queue outlasted a dial's 1.5 s. No dial then connects, so none measures the round trip that would lengthen its life.
- **Fix:** a node repeats at most 32 unanswered dials for each prompt answer from another machine, and one for each late answer. Beyond that it repeats ten a second, in turn over its links. First dials and refused ones are free, and so are those to another region in the first minute, unless the node is strained.
- **Other options,** by reasoning only. A fixed number in flight lets dead peers take all the places. Lifting the limit at the first answer lets a drained link fill again at once.
- **Measured** in `ManyPeers.*`, with 400 peers:

| | Before | After |
|---|---|---|
| Packets a second while cut off | 400 | Under 25 |
| A link of 200 packets a second that starts with a queue of 4 s | Still full after 50 s | All links up within 40 s, and no queue |
| All links up after a cut | Within 1 s | Within 1.01 s |

- **Left:** the other machines still dial a full one, each link every 0.2 to 2 s. The three tests at 85% fail as before: their nodes have too few peers for this rule.

## What kept them full

A count by type of message, on nine machines that were still full 20 s after the hiccup, found no single cause. Pings had given way, and these had taken their place, of about 800 packets a second:

| Messages | More in each second |
|---|---|
| Calls and marks, since slow closes overlap and call witnesses | 30 to 210 |
| Requests to the stage and their answers, such as repeated roster reports | Up to 170 |
| The cells' appends and pulses | 20 to 120 |

- **Fix:** while a link's round trip is slow and keeps changing, its small messages wait to share packets, for a quarter of the slowness and 120 ms at most. A steady lag is no queue, and nothing waits in it.
- **Measured** with a budget of 1.18 times the busiest 5 s of 30. These are the seeds with a queue of over 0.2 s at any of five looks, and at all five:

| Change | Seeds | At any | At all |
|---|---|---|---|
| None | 96 | 9 | 6 |
| Detours, lost watchers and roster reports wait longer, and calls are 500 ms apart (left out) | 96 | 7 | 4 |
| The same with longer waits, and for eager calls too (left out) | 64 | 5 | 3 |
| Shared packets alone | 96 | 2 | 0 |

- The third row had once given 0 of 48, before other changes added traffic between stage and tally.
- **Test:** `LinkWrites.*`. The three tests at 85% keep their marks: two give some fleets no room at all, and the third also fails on a passing queue.
- **Cost:** behind a queue, each hop can take 120 ms longer. It saves only the packets' headers where bytes are the limit, and no real link was measured.
