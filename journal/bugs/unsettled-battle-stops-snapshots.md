# A battle that awaited its gift list stopped all snapshots

- **Found by** a model-made test of storage.
- **Showed:** with the tally down, the stage's log grew without bound.
- **Cause:** an outline is saved once the cuts that it leaves out are gone, and an ended battle lost its cuts only when it was settled.
- **Fix:** its cuts are dropped a window after its end, whether or not it can be settled.
- **Test:** `GiftLedgers.ThatAreAwaitedHoldUpNoSnapshot`.
- **Cost:** `Settle` has this second meaning from format 5 on.
- **Rejected:** keeping ended battles' cuts in the outline. That misses a battle which ends after the outline was taken.
