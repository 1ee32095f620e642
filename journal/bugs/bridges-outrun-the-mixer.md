# Four returning viewers' bridges filled a mixer

- **Found by** a model-made test of real video under faults.
- **Showed:** four viewers of 540p and 720p lost their network for 20 s, and then waited 8 to 16 s for a picture. The limit is 4 s.
- **Cause:** each step of a bridge's ladder opened x264, so one took 11 to 22 ms at those sizes. It was charged 6 ms at any size, which also made the mixer seem slow.
- **Fix:** from codec version 6 on the lean encoder codes bridges, and passes over macroblocks of one colour. That takes 2 to 3 ms at those sizes with default rungs, and the four have their pictures within 2.4 s. A bridge is charged by its pixels and its version.
- **A first attempt** used the lean encoder as it was. A bridge took 4 to 6 ms, and the viewers still waited 4.4 to 6.2 s.
- **Tests:** `Bridge.TakesUnderHalfTheCpuOfVersion5` and `Bridge.IsChargedByItsSize`.
- **Cost:** none beyond the codec version. Battles of version 5 keep their dear bridges.

Bridges still go to the picture's mixer and are never declined, so many battles of one mixer whose viewers return together can fill it.
