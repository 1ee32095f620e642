# Taps that a fault hits

## The problem

With 250 ms segments, such taps are to show within 1.0 s at p99. `peak-faults.toml` at 0.002 gave 0.68 to 1.09 s in [six runs](whole-peak.md#on-one-machine-with-segments-of-250-ms).
Its second fault, which cuts nodes off silently, meets about 380 taps, so the figure is the fourth worst of them.

## Where the time goes

We logged each slow tap's steps in a shorter scenario with two such cuts and nine times the taps, on three cores. For a tap made just as its edge is cut off:

| Step | Seconds |
|---|---|
| The client bears the silence | Up to 0.55 |
| The next edge says Ready | Either under 0.03, or 0.3 to 0.5 |
| That edge sends a segment in the old layout first | 0.25 to 0.3 |
| The player, which has stalled, fills its buffer | 0.3 |

The first and the last make a floor of 0.85 s.

**The third is gone.** The client repeats its tap just behind the Join, but the edge had answered before it read that. A resumed run now waits 10 ms for a tap. In 24 simulated cuts, the mean of the worst taps fell from 1.52 to 1.31 s.
One real run each at scale 0.0003 gave 1.19 and 1.14 s, which shows nothing.

**The second is left.** An edge withholds Ready for 0.5 s after all its segments were late, so that viewers do not move after an outage that all shared. The same fault takes a relay and a mixer, and at these scales an edge has few other streams.
In two of three real runs with ten edges, one edge did so, and the viewers who moved late showed their taps after 1.07 and 1.17 s.

We simulated 36 such cuts, and 96 outages of all mixers or stage nodes for 0.15 to 0.95 s.

| Ready is withheld | Cuts in which a move waited over 0.1 s | Outages in which viewers moved needlessly |
|---|---|---|
| Until 0.5 s after a gap of 0.12 s, as before | 27 | 0 |
| Until 0.5 s after a gap of 0.3 s | 0 | 3 |
| For as long again as the gap lasted | 14 | 0 |
| During a gap of 0.12 s, and until 0.5 s after one of 0.3 s ([the patch](hit-taps-ready.patch)) | 9 | 0 |

We had expected the needless moves at an outage's end. The last row suggests that they come at its start.

We took that patch out again, and never timed it with real processes. With it, the story `mixer_cpu_and_mixer_loses_stage_for_1s` fails at 250 ms.
That story fails 6 of 10 reshuffles with or without it, so it has a cause of its own. After the outage the mixers get about 700 requests a second, where 20 are usual, and about half of what they make is bridges. That can keep them full.

Viewers whose edge lives take up to 1.2 s in the simulator, if their relay and their mixer are cut off together. The second relay first tries the dead mixer, and the edge then waits 0.12 to 0.18 s more before it moves.
We did not try to shorten either wait, and did not test whether the chunks' beat adds anything.

## Taps in a lag, while their edge drains

`Taps.AreAnsweredBeforeTheirViewerIsHandedOn` once demanded that its tap is shown, on one seed. A change of the random draws made it fail, and 30 of 60 seeds then timed out, where 18 had before.

The messages show why. In a lag of 0.25 s the next cut is due after 0.45 s and takes 0.5 s to commit. It then crosses to the mixer, and the segment to the edge, which makes 1.45 s.
If the battle's ID sends the edge to a relay, one more crossing makes 1.7 s, and an edge refuses at 1.6 s. All 8 of 16 seeds that timed out still lacked the segment then. So the share of timeouts is that of the battles which come by a relay, and a change of the draws changes the IDs. The older build was not played again to confirm that.

The test now demands the picture on every seed whose edge asks a mixer. The others must have the edge's refusal in time, which the promise allows. Refusing later would leave no time to resend a lost refusal, and going round the relay would widen an edge's peers in a lag.
