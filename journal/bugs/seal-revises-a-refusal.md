# A vote that was `forbidden` could be `closed` or `full` too

- **Found by** a model-made review of the fixes to votes, and then shown in a test of the lane's state.
- **Showed:** a lane had stored a refusal, and still held a copy's answer when the battle was sealed. That copy got `closed`. The vote never counted.
- **Cause:** `LaneState::revise` took every `forbidden` for one beyond a quota, which rests on votes that the seal may drop.
- **Fix:** a stored refusal keeps its verdict.
- **Test:** `LaneState.AStoredRefusalIsNotRevisedByTheSeal`.
- **Cost:** none.
