# The player took up to 11 s to be live after a long absence

- **Found by** a model-made trial of the pages. After 20 to 118 s in the background or offline, it said "Catching up" while it fetched a bridge for each missed index, and showed none.
- **Cause:** a client always resumed its run, for as long as the cuts were kept.
- **Fix:** the player joins afresh once it is over a minute behind. `gapless` covers the first minute, so there it still takes up to 2 s and a tenth of the absence.
- **Test:** `tests/web/long-gaps.test.js`.
