# Leads

Model-made tests of the fixes for 0.10.0 left these. Each comes from reading the code, unless it says *seen*. None has a test.

## Votes and the close

- *Seen:* the spectators of an edge that is killed and restarted at once count as unheard voters. Each reload of the player adds one to `voters`.
- *Seen once:* a calm close came 1.6 s late near the tally's limit of IDs, in the checker's `spill` with `MATCHES=1 SEED=25386`.
- *Seen once:* two timely votes were `closed` in a calm battle whose `token` listener failed one time in five.
- *Seen:* the checker's `doors` with `MATCHES=1 SEED=67` is late back to live, as in 0.9.0.
- A first vote and a Leave at an edge that lacks the battle should be unheard with no fault (`Viewer::enrolment`).
- `Edge::keep_vote` dates an HTTP vote by its failed look-up, so a lobby's vote could pass for a later one.
- A vote that waits in `Battles::get` is not in its edge's mark.
- `came_after_start` may drop a valid kept vote if the clock has stopped since. One stalled lane makes `may_lack_ban` answer `retry` for the others too.
- A vote beyond its viewer's limit can make a battle `capped` (`LaneState::decide`).

## The stage

- `LaneChoice::any_has_room` takes one lane with a leader for a working cell. `Edge::mint` can wait twice for a silent region.

## The operator's tools

- *Seen:* the new `finalize` exits 0 with format 9 if every node still runs the old release.
- A draining cell passes for idle if all its mounts have failed, or if it is its region's only tally cell. In a mixed fleet, `--remove` cannot tell whether an old stage member has the file.
- The last write-ahead file must be writable by the node, which one from a restore may not be.
- A socket stays tied to the key that opened it, so withdrawing that key closes viewers who have renewed.
- A cell of one always shows `UNSAFE`, which the backup's steps forbid. With two dead machines, `status` never exits 0 between the two replacements.
- `--undrain region:X` also undrains a cell that was being retired.
- With scrapes a minute apart, the alert `FinalLost` should miss a loss just after a restore on a new machine.

## Hosts, players and clients

- A data track before the sound is refused. A sender with only sound keeps its place without end.
- `duelcast host --video pipe:0` counts as a file, so its backlog may air the break.
- A second player in a tab takes the first one's kept votes.

## Not tried

Rotating token and platform keys under load, `--accept-loss`, the systemd unit, restores in a mixed fleet, a loss of power just after a member's start, rosters of over 65,536 names, and the player in Firefox.
