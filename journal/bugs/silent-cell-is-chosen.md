# A cell that had just lost power got new battles and spills

- **Found by** a model-made reading of the code, and then shown in the simulator.
- **Showed:** for up to 3 s after the loss, battles were given its lanes, and took no votes until it was back.
- **Cause:** an idle link counts as healthy.
- **Fix:** the cell's leaders are asked first. The first fix trusted a word from just before the request, and failed its test on 12 of 42 seeds.
- **Test:** `Spill.NoneGoesToACellThatHasJustLostPower` and `Spill.NoNewBattleGoesToACellThatHasJustLostPower`.
- **Cost:** a round trip for each create or spill, or the time for a link to fail.
