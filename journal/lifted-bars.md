# Nothing from under a bar goes out after its lifting

A *bar* is a moderator's muting or blanking of a host.

[A later entry](bars-outlast-battles.md) carries this from one battle and connection to the next.

## The problem

A bar acted on cuts, and a cut shows what was captured about half a second earlier. So the end of each bar went on air. A model-made trial, whose frames and tones told when they were captured,
heard 0.6 s of a muted time, and 2.2 s after a stalled uplink. The call passed on all that a stall had kept, too. 0.10.0 did the same.

## The rule

The shard counts each host's liftings, for sound and for picture. Whoever takes her media notes when it learnt of the last one, and stamps a chunk or packet with the count only if it can prove that the capture began later.
The shard compares that stamp in its log. A chunk with an old stamp for its picture is answered `superseded`. One with an old stamp for its sound is shown as muted, so an unmuting costs no frame.
No two clocks are compared, and a node that has missed the news can only be too careful.

| Source | Proof of the capture's time | Allowed for what no packet shows | Back on air, in the simulator |
|---|---|---|---|
| A browser, or `duelcast host` with a live source | The edge sends a Mark, and each chunk names the last one that came before its capture | 0.15 s for the device, beside the sound's lead-in of 0.2 s. 1 s for an encoder | Within 1.2 s |
| An app that knows no marks | A ping goes with the Mark. After its pong the edge counts chunks, but none that comes in a burst | Three chunks that a browser may hold behind its pong, and 0.4 s of making | Within 2.5 s |
| RTMP, SRT and WHIP | The packets' ages, as [at a battle's start](playout.md) | 1 s of encoding | Within 2 s |
| The call | RTP timestamps, against the track's promptest packet | 0.2 s, or 1 s for a WHIP feed's voice | Within 0.3 s |

In the call the listener's node compares the stamp, since the speaker's may have missed a whole bar.

A bar also ends with its battle. An encoder feeds the next battle's lobby all the while, so a model-made tester's viewers, who followed there, got 0.3 to 0.5 s from under the bar in 4 plays of 4.
Its node now keeps her out of the next battle until 1 s after the bar, as an app's copy always was. That tester found nothing in 80 other steps on real processes, with every kind of source, stalls, pauses and killed nodes.

## Three holes that the closing check found

Its senders had another tone and colour while they were barred. Each hole showed on real processes, and has a test that failed before its fix.

| What went on air | Cause | Fix |
|---|---|---|
| 1.4 s of a muting, from `duelcast host` with a sender or pipe that stalled across the lifting | It fills a stall with silent chunks, which rightly name the new mark. The edge took that as proof for all later chunks, also for the backlog | A chunk's mark speaks for that chunk alone |
| A muted host's sound in the next battle's lobby, for as long as the muting lasted, if she had a spare encoder | Her first encoder sent nothing there, and so seemed silent. The spare took that seat, and had no feed in the first battle from which to learn of the bar | The first encoder repeats its offer in place of each chunk that it keeps back, which counts as sending. A spare learns of the bar from its refused offers |
| About 45 ms of a muting, 3 s after a stall | A take that skips a backlog begins with the last take's end, but was dated by its new part | It is dated by its first sample |

A review found that the first fix dated every older chunk by the last mark but one. So after an unblanking and then an unmuting, a stall's backlog still showed blanked pictures. A chunk is now dated by the mark that it names, or not at all.

The check's repeat found a fourth hole, in one play of five: about 0.1 s of a blanked browser's sound was in the rematch. By the code, the chunk that was being captured as the battle ended went to the next one, which knows of no bar.
The JavaScript client now drops it, and `tests/web/feed.test.js` failed before that. Other apps must do the same, since no edge does.

Telling only the spare would have kept her private, but left it with the seat: her other camera would have been on air in the rematch.

## Options that lost

| Option | Why not |
|---|---|
| End the feed at each lifting, as was first done for encoders' pictures | An unmuting would cost up to 2 s of picture. An app brings its waiting chunk to the new feed, and an encoder's new feed began with what its encoder still held. It is deleted |
| Lift a fixed time later | No time is long enough for a stall |
| A capture time in each chunk | It needs her clock, and old clients send none |
| Chunk numbers as an old client's clock | The JavaScript client numbers no chunk that it drops. After a minute on a narrow uplink she would seem half a minute behind, and wait as long |
| The pong alone | A browser's network process answers while the page is frozen, and a gateway may answer in her place |

## What it costs

Her first words after a lifting are lost: about half a second in a browser, and 1.3 s less her encoder's own delay. Her tile says "muted" until she is heard.
A new connection knows nothing of the last one's capture times, so a host who has been barred in this battle pays the same wait after each reconnection.

## What is left

- An encoder that holds frames for over 1 s puts the excess on air. That is [the steady delay](bugs/steady-delay-airs-the-break.md), which no stream shows.
- An encoder that dials during a bar learns of it from that battle's stage. While that stage gives no answer and the next battle's does, the next one gets her.
  Waiting for each battle's answer would not mend it, since her desks forget a silent shard's battle within 3 s. The next battle's shard would have to store the bar, or keep every encoder out while the battle before it is silent.
- Format 10 has no room for the stamps, so the rule holds from `finalize` on.

## Tests

`Bars/Lifting.*` and `HostsCall.NothingThatAStallHasKeptIsPassedOnAfterABar` are in the simulator. With the rule switched off, each failed, with up to 5.5 s of a bar on air.
The trial that had found the leak ran again on real processes, with four kinds of H.264 over RTMP and over SRT, stalls, a paused ingest node and a dead leader. Nothing of any bar was on air.
