# One message could decode to gigabytes of sound

- **Found by** a model-made review.
- **Showed:** in a test, one packet of 20,000 silent AAC frames was decoded whole. A message may be some fifty times as large.
- **Cause:** bytes and pixels were limited, and samples were not.
- **Fix:** a packet with over 30 s of sound ends its stream, as does sound that keeps coming at 40 times real time. Frames above 768 kHz are skipped.
- **Test:** `SoundDecoder.RefusesAPacketWithMinutesOfSound`.
- **Cost:** none.
