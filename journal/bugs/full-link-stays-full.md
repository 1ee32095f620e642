# A link that is two thirds used can stay full after a hiccup

**Still open** above two thirds.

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

## What is left

In two fleets that stayed full, the close's calls and marks were 141 and 295 messages a second, against 0 and 40 once the link was free. They are not slowed on a slow link. No fix was tried.

At 67%, 4 of 128 seeds still have a long queue after 20 s, so `FullLinks.ComeToRestAfterAHiccup` fails in some reshuffles. In one, a stage's `Recount` and what it brings were a sixth of the link. Spacing those by the
round trip left 1 of 128 at 67%, but 5 of 64 at 72%, where there had been 4. That proves no gain, and it was not kept.
