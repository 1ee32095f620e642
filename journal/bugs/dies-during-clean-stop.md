# A cleanly stopped member lost its vote if another died meanwhile

**Partly fixed.** The wait remains if the one that dies is the keeper.

- **Found by** a model-made test of restores and restarts, on real processes at 432f87d.
- **Showed:** member 0 gets SIGTERM, member 2 is killed 3 s later, and member 0 starts on its untouched disk. After 30 s the cell still waited for member 2. Nothing was lost.
- **Cause:** a stopping member left a bequest only if the others were no majority at that moment, by its own view.
- **Fix:** it leaves one at every clean stop, with the first member that it has just heard. Whether it is needed is decided when the next process starts: the keeper hands it on only while it lacks a leader.
  An heir may now have missed much, so it is caught up only once it has applied what its leader has committed.
- **Tests:** `DeathMeanwhile.*`, `CleanRestart.NoSeatIsLeftWithAMemberThatHasJustFallenSilent` and `tests/bugs/storage/dies-during-clean-stop.py`, in which the dead member is not the keeper.
- **Cost:** one round trip at each clean stop. After a restart of under 0.6 s, the vote waits until the leader has given up.

## Why the keeper's death cannot be covered

Member A has stopped, and B and C each hear nothing of the other. If each could give A its vote, then A could commit an entry with B, start again from the backup that was taken at its stop, and elect with C, which lacks the entry.
That is one old disk, and C holds the same bytes as if B had died. So only one of the two may give the vote. `DeathMeanwhile.TheCellGoesOnThoughItsKeeperHasDied` is expected to fail.

## A cut during the stop

A review by reading suspected that a cut could make a member miss its held vote. An heir that is cut off as the seat is handed on gets it in its next session (`CleanRestart.ASeatReachesAnHeirThatIsCutOffAsItIsHandedOn`).
But a member that hears nobody as it stops leaves its seat with nobody, and so has as good as crashed. If the third is dead, the cell then waits for it. Nothing is lost.
Putting the stop off until a peer is heard would make every stop of a whole cell slow, and would end only the shorter cuts. `CleanRestart.ARunningMajorityGoesOnAfterOneOfItHasStoppedWhileCutOff` is expected to fail.
