# A bar belongs to the device

This follows [Nothing from under a bar goes out after its lifting](lifted-bars.md).

## The problem

That rule held within one battle and one connection. "A bar ends with its battle" was written in four places and missing in a fifth, and whatever was made anew knew of no bar.
Model-made tests aired 0.6 to 4.7 s from under a bar on real processes: by a stall, an outage of her node, a late `next`, a late dial and `duelcast host`.

## The rule

Whatever is new, or may have missed the news, starts barred. What cannot be dated is dropped.

| What is new | It passes nothing until |
|---|---|
| A WHIP feed's stand-in in a call | A packet was due after its making, by the feed's own clock |
| A track in the call, after a lifting | Its packets have kept the pace of their timestamps, as below |
| An app's feed that comes from another battle | A chunk names the Mark that the edge sends at the start |
| An encoder's connection | Its packets have kept the pace of their timestamps for two spells of 250 ms |
| An encoder's lobbies and `next`, while a battle of hers is out of touch | That battle has answered, or 5 s have passed in which they could have had her |

## Apps

| Option | Verdict |
|---|---|
| The edge remembers that her last feed ended under a bar | The next battle mostly has other edges |
| Her first battle tells the next one's shard | It needs a new entry, so it would wait for `finalize`. It also fails if the next is created later |
| Every feed starts barred | Each reconnection would lose 0.5 s, or 2 s without marks |
| **A feed with another battle's `since` starts barred, unless its copy is on air here** | A copy stops at once under a bar, so one that is on air proves that there was none |

So the usual rematch loses no chunk. After a take-down, or with a result of no length, there is no copy, and she loses about 0.5 s, or 2 s without marks. An app that sends no `since` is not covered.

## Encoders

A bar in a battle that has started now holds in all her lobbies, since any of them can be named at the last moment. A bar in a lobby holds only in its `next`, or a host who is muted in advance for a later round would be dark in the earlier ones.

The doubt about a silent battle has a bound, because a lost cell never answers. The first version counted it for the whole sender, and began it afresh while no line was in touch. By the code, a host whose only battle was in a dead cell
would then have got into no other. Each line now has its own, which ends for good. While it could begin again, a dead cell made her dark for 6.7 s in each later lobby, on real processes. A node that alone is cut off lets her go within the 5 s. If it is the only node, a longer cut from one shard still leaks, as before.

## A backlog at the dial

No packet of it has been prompt, so it has no date. But it comes faster than its timestamps run.

| Try | On real processes |
|---|---|
| Undated while packets beat all earlier ones, and only after a known bar | It mended the first find. A rematch still aired 4.7 s of a blanking or of her break. A second stall of 1 s ended the hold, and 4 s aired |
| **Undated until the least lateness of two spells is steady, and no feed begins undated** | Nothing in any of the three |

A take is judged by when its packets came, since the playout goes on with the backlog for up to 3 s after the uplink has cleared it. A backlog that drains by under a tenth is the steady delay, which no stream shows.

The call first had a rule of its own, of 150 ms without a gain. A backlog at 1.2 times her rate, or in bursts, passed that with 1.6 to 1.8 s of muted words. It now uses the same `Pace`.

**Cost.** An encoder's first chunk in a battle comes at least 0.5 s after its first packet, and only when any backlog is gone. With 3 s of it and an uplink of 1.15 times her bitrate, that took 18 s, where 0.11.0 took 0.9 s, or 2.5 s after a bar.
A plain ffmpeg was feeding 1.4 to 2.6 s after its start, against 0.7 to 1.0.
At first no redial waited in a battle that had had this encoder. But a rematch's lobby has, so it aired 4.5 s of a blanking. Now that battle must have started over a minute ago.
There she does not wait, unless she has been barred there: the battle keeps no time of the lifting, and the backlog has none to compare it with.
One whose timestamps run fast by over a tenth is held for a minute, and after a bar for good.

**Sound that a muxer bundles.** At first both tracks had to keep the pace. But with 5 frames a second, MPEG-TS brings its sound in bursts whose lateness swings by 180 ms, so that sender was dark for 15 s, and `clients/srt-new-sender-airs-the-break.mjs` failed in 7 plays of 7.
Beside frames, only the sound's gains now count. A first form let frames decide alone, and a model-made review saw that a backlog of sound alone would then air. `Pace.OfBundledSound*` and `Pace.OfFrames*` test both.
