# Checking the promises, and the whole-cluster simulation

## The problem

The promises are about what clients send and receive while nodes fail. A run on real processes takes a minute and meets
two or three faults, at moments that nobody can repeat. The bugs below need a fault within a span of some tens of
milliseconds, and the rarest showed in one seed of 100,000. So the same clients and checks run on two transports: sockets
in `duelcast load`, and a seeded world in `tests/sim`, where all five roles run their real logic in one thread.

## The checks

The record has to stay small at a million viewers, and merge across machines.

| Question | Options | Choice |
|---|---|---|
| Does a tile show what its host sent? | Keep each host's checksums and join them with the tiles at the merge. Or make the chunk again | Make it again. The first frame's number is the capture time, and the payload comes from a key that the system never gets. Hosts keep no record, and camera to screen is known when a segment arrives |
| Are the votes exact? | A set of vote IDs, or sums | Sums in 10 ms steps, as the client knows which of its sends are distinct. A step that straddles a limit counts for the system, so `bar_fresh` is up to 10 ms lenient. A lost and a doubled vote of equal points for one host would cancel, unless a resend shows it |
| Is a segment sound? | Parse every copy, or the first | The first in each thread. Later copies are compared by hash, and other layouts of the index by a digest of their tiles |
| Is every window within the bitrate? | Leaky buckets alone, or with history | Both. See below |

The first guess was that the bitrate rule needs no history. That holds for short windows. The rule for 10 s and more has
no allowance for a burst, so it needs the bucket's level of 10 s ago. The meter keeps 10 s of arrivals, and folds older ones
into one bucket for each rung. A test compares it with trying every window, on 45,000 random arrivals.

Three readings of the wording are this project's own:

- A viewer's stall is left out together with the second after it, in which it reads its buffer. A slow reader is left out of
  `switch` and `bitrate` for as long as it reads slowly.
- After a tally outage the bar has 3 s to become fresh.
- Two layouts of one index with different headers count against `identical`.

## The simulation

A seed fixes the cells (3 or 5 nodes), the segment duration, the snapshot size, the traffic and the faults. It has 14 to 18
nodes and five viewers. It plays one of three kinds of trouble, undoes it, and demands settled cells, a saved chunk, a
switch, a saved vote and exact finals.

| Seeds | Trouble | Excused |
|---|---|---|
| A quarter | Three rounds in which minorities of several roles fail or drain at once | Nothing |
| A quarter | A whole role or a cell's majority is lost, or all power | What the promises exempt |
| Half | Overlapping crashes, pauses, cuts, one-way links, split cells, slow links, failing and damaged disks | `bar_fresh` is judged as of the cut, and not on arrival |

With one-way and partial links it is not defined whether a majority is "reachable", hence the weaker check. The simulation
leaves out the front door, real sockets, H.264, fleet reloads and overload.

## What it found

No seed ever lost or doubled a vote, skipped an index or made two different copies of a segment. All the failures were in
timing and progress.

| Failure | How often | Cause | Fix |
|---|---|---|---|
| `bar_fresh` after a stage outage | 51 of 4,000 | The first cut had the counts from before the outage | After a long gap, that cut waits 100 to 600 ms for the lanes. This departs from "a cut never waits for the tally" |
| `bitrate` after a cut of 0.3 to 0.8 s | 25 of 4,000 | The held-up segment and the next arrived together | When TCP has resent something, the edge paces from the delivery. `TCP_INFO` took 304 ns a call, where `SIOCOUTQ` took 157 |
| A feed stops for good | 1 of 4,000 | By the trace of faults and the code: a connection that the host had given up started late, and displaced its newer one | The host comes back once for each such connection. Displacing only at the first chunk would let an old connection's frames through |
| `bar_fresh` after a stage election | 6 of 40,000 | The new leader cut before any lane had answered it | Its first cut waits 10 ms |
| Votes stay unanswered | 4 of 4,000, once bursts were added | At a low rung, answers to resends filled the paced queue, which caused more resends | Waiting answers with one tag are merged |
| Every tap times out | 1 of 100,000 | With a thin buffer the old layout went at once, just ahead of the new one | It waits 30 ms anyway, and 200 ms at the last chance |
| `bitrate` again | 1 of 100,000 | The first fix allowed 0.2 s of lateness, with no room for a burst of answers | 0.12 s |
| `bar_fresh` after three lost edges | 1 of 85,350 | A vote's answer restarted the silence rule, so each lost edge cost up to a segment more | Only a segment or a Hold restarts it |

Any change to the system reshuffles the seeds, so a seed that passes afterwards proves little. The first, second, fifth and
sixth each have a story in `stories_test.cpp` that fails without its fix. The third and the last have tests in `tests/client`.

One more failure in 100,000 was the simulation's own. It gave a vote 15 s, behind 174 others whose answers the bitrate cap
let through at about ten a second. It now adds 200 ms for each open vote.

A limit remains. A viewer works off lost time at 5%, so enough lost edges in quick succession put it more than 3 s behind.

## The long run

At commit eae9c3d, `tests/sim/run-seeds 1 100000 3` passed every seed, half of them with cells of 3 and half with cells of 5.
It took 26 ms of CPU a seed on a shared 32-core Xeon. An earlier run of the same range had 3 failures, and another, stopped at
85,350 seeds, had 1. All four are described above.

## Planted bugs

`tests/sim/planted/run 2000` applies each patch to a scratch copy. At commit 140a8a4:

| Bug | Seeds that fail, of 2,000 | First sign |
|---|---|---|
| An answer before the commit | 321 | The final is below the saved votes |
| A final without one silent lane | 69 | The same |
| A restarted node votes at once | 23, with 650 cut short by aborts | A broken invariant, or a lost vote |
| An uncommitted cut goes to a mixer | 7 | Two different copies of a segment |

Each patch is written to be right when nothing fails. The last is caught seldom, because it acts only on a cut with no
other step under way.

## A late find

Seed 2085470 at commit 2c7a102 broke `identical`, once in 200,000 fresh seeds. An edge numbered its fetches from 0, so after a
restart a mixer's late answer to a `?mixer=N` fetch was taken for a new request, of another battle. The numbers now start at random.

Seed 3021451 at commit ccf0072 broke `bitrate`, once in 300,000 seeds. A viewer came back from an outage with many open votes, and
got 288 bytes of answers unpaced while its Join waited for the battle, and so for its bitrate. Holding back the answers that settle
no vote fixed only that seed. `opening-bytes.md` has the general fix.

## A seed with two faults

Seeds 1,000,001 to 1,020,000 passed at `402a4bc`. Of 2,000,001 to 2,020,000 at `dec0d6a`, seed 2,014,743 broke `switch`. A viewer that had just stalled left its edge
for silence, a moment before all mixers failed. Every edge then refused its Join, its taps stayed open, and it refused them itself at 1.9 s.

- The edge had charged the bytes that waited to the cap, which left no room even for a Hold. Holds and answers to taps now trickle on at the rate of small messages.
- A resumed run was refused for trouble that a begun one waits out. It now waits too, so its edge answers its taps. Letting a refused Join refuse the tap as well
  would have failed taps that the next edge could carry out.

Each has a story in `own_link_test.cpp` that fails without its fix.
