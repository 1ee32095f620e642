# Sound that lagged its picture could bring a break into a lobby

- **Found by** a model-made review of shared encoders.
- **Showed:** in a unit test, a take with sound from 3 s before passed for new.
- **Cause:** a lobby that shares an encoder gets only chunks from after its start, and a chunk's age was its picture's alone.
- **Fix:** a chunk is as old as the older of its picture and its sound.
- **Test:** `PlayoutTest.ATakeIsAsOldAsSoundThatLagsItsPicture`.
- **Cost:** none.
