# The close did not wait for a region whose viewers had just signed in

- **Found by** a model-made test of regions.
- **Showed:** 8 timely votes missed an `exact` result with 0 unheard.
- **Cause:** a silent region was found only through its listed voters.
- **Fix:** edges report their spectators too, and any silent region that served the battle is awaited.
- **Test:** `Regions.ACloseAwaitsAnIsolatedOneThatHadNoVoterOnASocket`.
- **Cost:** a region that stays away makes the result `forced`, unless all its viewers were voters who have moved.
