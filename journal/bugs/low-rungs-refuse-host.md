# The host's page never got on the air if its encoder overshot

- **Found by** a model-made test of the pages.
- **Showed:** with a top rung of 400 kbit/s and a 720p camera, every chunk was refused. With default media and heavy grain, the page stopped for good with `too_large`.
- **Cause:** only a slow uplink made the picture smaller, and the page ignored FeedStarted's `max_chunk_bytes`.
- **Fix:** a chunk over the limit is not sent, and the pixels are cut in proportion. They grow back while chunks have room. The bitrate stays, since the encoder was not keeping to it.
- **Test:** `tests/bugs/pages/low-rungs-refuse-host.mjs` and `grainy-camera-stops-host.mjs` beside it.
- **Cost:** about two chunks are lost before the picture fits. With heavy grain, a step back up can lose another.
