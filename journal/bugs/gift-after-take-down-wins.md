# A gift that was first sent after a take-down counted

- **Found by** a model-made test of the core, on real processes.
- **Showed:** the stage was cut off and restarted, and took down a battle at 40:0. A gift of 1,000, sent a second later through an edge that had not heard of that, won the battle.
- **Cause:** a restarted stage cannot know that its log has not gone back, so it takes all that the lanes have when it next hears them. The lanes went on saving votes meanwhile.
- **Fix:** a lane saves no votes of a shard that is out of touch, which means that no stage node in reach watches it and none has just confirmed counts. The votes wait for a briefing, as after the lane's own restart. They could not have been acknowledged meanwhile anyway. A stage in doubt confirms a take-down only 0.9 s into its term, when the lanes have noticed.
- **Rejected, by reasoning:** sealing at the count that the lane's leader knows to be confirmed. A new leader does not know it, and nor does a follower, through which a lane may be heard. Logging each confirmation would add a commit to every vote.
- **What remains:** the fix relies on the lane noticing a dead link in time. A lane's leader that was itself paused, or that doubts its whole network, takes longer, and a vote that reaches it just then is still saved. A model-made test of the fix showed the pause on real processes, and `tests/bugs/storage/gift-after-take-down-at-a-stalled-tally.py` is expected to fail. A lease from an answered question should close the gap, and was not tried.
- **Tests:** `Restored.AGiftThatIsFirstSentAfterATakeDownDoesNotCount`. `Counts.NoVoteIsAcknowledgedWhileTheStageIsFrozenAndNoneWaitsLong` expected a vote that was told to retry to be saved, and now expects it to count once when it is sent again.
- **Cost:** votes that arrive while a shard has no leader are answered one commit of the lane and one of the stage later. A repeat of a counted vote is told to retry meanwhile. No format changes.
