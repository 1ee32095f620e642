# Undraining a region put a retiring cell back to work

- **Found by** a model that read the code.
- **Showed:** after `--drain 3`, `--drain region:eu` and `--undrain region:eu`, cell 3 took battles again.
- **Cause:** the file did not say why a cell drained.
- **Fix:** a comment marks a cell that was drained by its own number. 0.9.0 would refuse a new key.
- **Test:** `FleetCommand.UndrainingARegionLeavesACellThatIsBeingRetired`, which failed before.
- **Cost:** none. A file that has lost its comments behaves as before.
