# The bitrate cap through delays

## The problem

With chains of 250 ms, tests broke the cap on far paths, behind a proxy and without reports. On 16 machines it broke 116 times behind one link that stalled for 0.4 s and lost packets.
A path that became longer made its viewer fall behind for good.

We played a model of a path for 40 s, 20 times for each round trip, kind of client and kind of delay. The cap broke even at a round trip of 0, and with 500 ms segments too.
The earlier trials had delayed only every third segment, so no delay ever became the usual one.

## Causes and rules

| Cause | Rule |
|---|---|
| The pacer is charged only for what is later than usual, and then allows for jitter too | A second bucket, with the cap's own size and rate, is filled by the measured arrivals. A picture must fit it even if it takes no time |
| A segment that left early, to catch up, did not wait for news that was not yet due | It waits, unless news usually takes longer than what is in flight plays |
| A keyframe and a plain picture are 2.5 plain ones, where the cap allows 2.15 at once | The second waits. A viewer for whom that would take over 0.1 s gets no chains |
| After any lost packet the edge counted packets, and no longer whole messages | Only beyond a round trip of 25 ms, where it needs to. We take this for the cause on the 16 machines, and reproduced it only in a unit test |
| The terms that ask for reports of waits were held up with their own segment | Behind a proxy, reports grow rare only with a segment that is reported |
| Small segments behind a far proxy were seldom reported | They are each reported, as large ones were |

These are the plays of 20 that broke the cap, for chains at full bitrate on a direct path, at round trips of 0, 80, 160, 240 and 320 ms:

| Delays | Before | With the first and third rule | With all |
|---|---|---|---|
| Each by up to 0.35 s | 3, 5, 4, 5, 17 | 0, 0, 1, 2, 10 | 0, 0, 0, 0, 2 |
| One in 3 by up to 0.5 s | 0, 1, 0, 0, 6 | 0, 0, 0, 0, 1 | None |
| One in 12 by up to 0.9 s | 0, 0, 0, 0, 4 | None | None |

We did not try smaller keyframes, of 115%. They would suit any path, but cost all viewers picture for the sake of a few.

## What no sender can do

All that is in flight can arrive at once, and the cap allows 0.51 s of the bitrate at once with 250 ms segments. So where news of a segment usually takes over half a second, an edge must either risk the cap or fall ever further behind. It keeps up.

A path that is longer by d, and suddenly no longer is, brings two periods' segments d closer together. By computation they then fit only if d is under 0.32 s, unless the viewer has been falling behind all along.

## A longer path

A picture's delay cannot tell a longer path from a narrow link. The edge took it for a link, kept each picture's last byte back, which added to the delay, and paused for a queue that was not there.
TCP's least round trip lags by five minutes, so direct paths had the same trouble.

| Option | Outcome |
|---|---|
| Take the least delay of the last seconds for the path's | Not built. The edge's own queue would pass for it, and grow |
| A ping ahead of a slow picture, each second. Two pongs in a row raise the round trip, unless they came right behind an earlier segment | Built. With 400 ms more, thin chains on a direct path were 13 s behind after a minute without it, and under 1 s with it |

At first a way up that was slow for 2 s raised the round trip for good, which hid a narrow link. So the pings go on once they have raised it.

Then one slow reader on 64 machines got pictures that were over 3 s old. In the model, a reader whose pongs came 0.1 s late had its own queue taken for a round trip of 0.53 s, which let the queue grow.
So the second ping now waits until nothing is in flight, and a raised round trip allows no more than a second in flight. We did not trace that viewer itself.

## An automatic size that went back up

Behind nginx at 900 kbit/s, the size returned to 1.2 Mbit/s in 4 of 6 runs on three busy cores, and the browser test failed in 3. A busy client's round trip was taken for 28 ms, so every delay seemed that much shorter.
The edge then scaled up a chain's smallest picture, or one of two rungs below, and that error with it. It now also goes by the largest picture of the last 2 s. After a step down, it counts the unproven part of the round trip as delay.
With both, the size returned in none of 6 runs. We did not time them apart.
Later, with three copies of that test on three cores, it failed 2 of 9 times. The one whose log we read had most likely had a tap refused. That was not traced.
Another run never stepped down. The top rung's chain can take only 750 kbit/s, which fits that link, as it did in 1 of 12 further runs. The other 11 took 1.2 to 3.1 s to step down.
Tapping until plain segments overfill the link failed 3 of 14 runs, one on a second connection and one on bridges. A quicker step down is left to try.

We then logged every message, with three copies on three cores beside a full CI run, whose load varied. There were three causes:

- The top rung's chain fitted the link. The test now measures that over 16 pictures, and only then dips the link to 600 kbit/s until the step down.
- Taps in full colour noise took a mixer's thread 0.4 to 0.55 cores, and it waited as long again for a core. The refused taps came with bridges, so we take them for a starved mixer. Grey noise of 96 levels fills plain segments too, and takes 0.05 to 0.07 cores. With 40 levels the step down took 19 s at 700 kbit/s, and 16 levels fill nothing. We did not trace why full noise costs so much.
- Just after the link narrows, a gap often outlasts the terms' 550 ms, so the client dials a second connection, as the protocol says. Playwright seldom reported it. Such a dial is now allowed until the step down, but only one connection may ever be used.

| Test | Failed |
|---|---|
| As it was | 3 of 14 |
| With a dip to 700 kbit/s alone, under the heaviest load | 8 of 21 |
| With all three changes | 0 of 36 |

With the edge's two rules above taken out, the size went back up in 4 of 9 runs of the new test and 2 of 8 of the old. Each failed once for that.
With no second dial allowed at any time, the new test failed 1 of 36 runs, on one that was never used.

## On phones' paths

Each cell has tap to display p99 in seconds, stalls in percent, and `auto_bitrate_share`. All seven runs passed, alone on three cores. Two more, beside other work, failed with the emulator far behind.

| | With an early form of the second bucket | With all rules |
|---|---|---|
| `phones` | | 0.79, 0.005 |
| `policed-phones` | 0.77, 0.03, 0.99 | 0.74, 0.03, 0.98 |
| `weak-phones` | 1.11, 0.91, 0.96 | 1.22, 0.98, 0.97 |
| `rough-phones` | 1.07, 0.58, 0.99 | 1.21, 0.60, 0.99 |

## A stall on a link that barely fits

A model-made review played 800 viewers on rungs of 50 to 400 kbit/s. Half read at 1.08 times their bitrate, and three in ten stalled for 3 s. At 500 ms, `bar_fresh` broke 62 and 57 times in 28 s, and 80 times with 0.8.0.
Each run also broke `switch` 2 to 5 times. With no stalls nothing broke, and at 250 ms only `switch` did, once.

Most of the old pictures were cut before the stall ended, and took longer to read than the 1 s that the checker allows. Three of 28 were cut after it.
[The cause and its cure](stall-backlog.md) have an entry of their own.
