# A malformed SEI message behind a timing message still hides the picture

**Still open.** It was found too late for an attempt.

- **Found by** a model-made test of the media fixes.
- **Showed:** the chunks get code 0, and the tile shows the placeholder. The input is not valid H.264.
- **Cause:** `shapes_picture` looks only at the first message of a NAL unit.
- **Untried:** drop a unit whose messages' sizes do not add up.
- **Test:** `tests/bugs/media/vendor-sei-behind-timing.mjs` is expected to fail.
