# A battle with a lane that ran full under 0.3.0 left votes unanswered after the upgrade

- **Found by** a model-made test of the operator's tools.
- **Showed:** once the battle's room was used up, new gifts in its other lanes were `unavailable` for good, and never `full`.
- **Cause:** lanes answer `full` only when all have logged the cap. One that had run full by itself, as lanes did before format 4, refused every order.
- **Fix:** it takes the order to cap, and still none to forward.
- **Test:** `LaneState.OneThatIsFullByItsShareLogsTheCapButForwardsNothing`, which failed before the fix. The case on real processes needs the program of 0.3.0, so it is not in the project. It holds now.
- **Cost:** that lane holds its answers back until the others have the cap.
