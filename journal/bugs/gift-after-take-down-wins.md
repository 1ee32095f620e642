# A gift that was first sent after a take-down counted

- **Found by** a model-made test of the core, on real processes.
- **Showed:** the stage was cut off and restarted, and took down a battle at 40:0. A gift of 1,000, sent a second later through an edge that had not heard of that, won the battle.
- **Cause:** a restarted stage cannot know that its log has not gone back, so it takes all that the lanes have when it next hears them. The lanes went on saving votes meanwhile.
- **Fix:** a lane saves no votes of a shard that is out of touch, which means that no stage node in reach watches it and none has just confirmed counts. The votes wait for a briefing, as after the lane's own restart. They could not have been acknowledged meanwhile anyway. A stage in doubt confirms a take-down only 0.9 s into its term, when the lanes have noticed.
- **Rejected, by reasoning:** sealing at the count that the lane's leader knows to be confirmed. A new leader does not know it, and nor does a follower, through which a lane may be heard. Logging each confirmation would add a commit to every vote.
- **That was not enough.** It relied on the lane noticing a dead link in time, and a model-made test of the fix paused the tally, which then still took the link for healthy.
- **Second fix:** a lease (`src/tally/leases.h`). It counts from when the lane asked, so a pause can only shorten it. A shard that has yet to hear the lane gives none. A removal has no such gap, since it is confirmed only once every lane has logged it.
- **Also rejected:** confirming no take-down until the lanes are heard, which would bring back `take-down-waits-for-tally.py`.
- **A slip on the way:** under a frozen stage, votes waited 5 s for their confirmation, and the next ones 5 s more for a lease. Those are now turned away at once.
- **Tests:** `ALateGift.ThatIsFirstSentAfterATakeDownDoesNotCount` and `tests/bugs/storage/gift-after-take-down-at-a-stalled-tally.py`. `Counts.NoVoteIsAcknowledgedWhileTheStageIsFrozenAndNoneWaitsLong` expected a vote that was told to retry to be saved, and now expects it to count once when it is sent again. The first was seen to fail without either fix.
- **Cost:** votes that arrive while a shard has no leader are answered one commit of the lane and one of the stage later. A repeat of a counted vote is told to retry meanwhile. The lease takes five questions a second from each tally node to each stage node that watches it, and applies once the upgrade is finalized.

## What is left, and the attempt to close it

A suspended tally outlives its lease. If its lane then changes its leader, the new one cannot tell a late vote from an acknowledged one that a restored stage has forgotten. Both leave the same entry, and only the old leader knew whether it had answered.
So either each answer costs a further commit, or the take-down's answer waits for the lanes.

The second was built for 0.12.0, in one line. It failed eight tests, among them `Restored.ATakeDownWaitsForNoTallyButItsFinalDoes`: any restart of a stage beside a silent tally then gave a moderator 503. The late gift still counted, and was only no longer "after the answer".
That needs two ordinary faults, where this bug needs four and says `forced`. So it was undone. The first would slow every vote, and was not built.
