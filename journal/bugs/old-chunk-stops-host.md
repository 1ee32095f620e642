# A chunk made for the last battle's media stopped the host's page in the next

- **Found by** a model-made test of the pages.
- **Showed:** a host 400 ms away followed from 1 s segments to 250 ms ones, and the page stopped for good with `too_large`.
- **Cause:** the old camera's newest chunk waited while the next feed connected, and was sent after FeedStarted.
- **Fix:** the waiting chunk is dropped with its camera, and a closed camera gives no more.
- **Test:** `tests/bugs/pages/old-chunk-stops-host.mjs`.
- **Cost:** none.
