# First votes at a cut-off edge miss a result with 0 unheard (open)

- **Found by** a model-made test of the timed close. Release 0.9.0 has it.
- **Shows:** an edge with no viewer of the battle is cut off across the close, and reads eight first votes. The result lacks them, and is `exact` with 0 unheard.
- **Cause:** no other node knows that this edge has a voter of the battle.
- **No fix was built:** the others see the same as if an idle edge had died. To wait, or to state an unheard voter, they would have to do so in every battle while any edge is down, and could still not tell how many.
- **Test:** `OwnWord.IsMissingFromOneWhoseFirstVoteReachesOnlyASilentEdge` is expected to fail.
