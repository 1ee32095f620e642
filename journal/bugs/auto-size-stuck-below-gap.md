# An automatic size never rose past a size that was left out

- **Found by** a model-made test of the picture's way.
- **Showed:** with `portrait0` and `portrait2` allowed, a viewer on a perfect link stayed on the first.
- **Cause:** a step was limited to the next rung, allowed or not.
- **Fix:** it goes to the next size that the battle and the mixers allow, if the path carries that.
- **Test:** `Delivery.TheAutomaticSizePassesOverSizesThatAreLeftOut`.
- **Cost:** none.
