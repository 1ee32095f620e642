# One battle's lack of room forced another's close

- **Found by** a model-made test of votes.
- **Showed:** a calm battle, all of whose votes had counted at once, closed 60 s late as `forced`.
- **Cause:** one `retry` in a batch was a loss for every battle in it, and shrank their window.
- **Fix:** it is a loss only for that vote's battle. The window shrinks only if no vote of the batch was decided.
- **Test:** `ReadVotes.OutlastALackOfRoomWhichHoldsUpNoOtherBattle`.
- **Cost:** none.
