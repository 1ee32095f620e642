# A further track held up a host's stream

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** one caption took her off air for 28 s.
- **Cause:** FFmpeg holds back all tracks while it probes one, for up to 5 MB.
- **Fix:** it may probe one packet.
- **Test:** `Demuxer.HoldsNothingBackForAFurtherTrack`.
- **Cost:** none.
