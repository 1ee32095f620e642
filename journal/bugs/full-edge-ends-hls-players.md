# A full edge answered a running HLS player's request with an error

- **Found by** a model-made review of [the fix for abandoned fetches](waiting-fetches-shut-out-hls.md).
- **Showed:** in a stall, a request for a listed segment lost its place to 20,000 later fetches of its battle, and got 503. Players give up at an error.
- **Cause:** a request was tried again after an outage's errors, but not after `overloaded`.
- **Fix:** it is tried again too, if the edge has lately given out its rendition's playlist.
- **Test:** `Hls.AListedSegmentThatLosesItsPlaceAtAFullEdgeIsTriedAgain`.
- **Cost:** up to 50,000 tries a second at a full edge. Beyond 5,000 waiting requests it still answers 503, since it cannot tell which have been abandoned.
