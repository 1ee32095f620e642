# A short lack of CPU garbled an RTMP sender until she dialled again

- **Found by** a model-made test of ingest with ordinary encoders.
- **Showed:** a sender went from 720p to 360p with a new sequence header while her transcoder was starved for 6 s. None of the next 12 stills was right, and she stayed on air. 0.9.0 did the same.
- **Cause:** FFmpeg's FLV demuxer gives a later header only as side data of one packet. A stream that is behind drops its waiting packets, and the header went with them. Any decoder that was opened later had the first header too.
- **Fix:** each waiting packet names the settings that hold for it, with the newest header. A decoder that has missed a header is opened anew. One that gets the header keeps its reference frames.
- **Test:** `tests/bugs/hosts/starved-at-a-change-of-size.py` failed 3 of 3 runs before. Its first form passed without the fix: the shortage began so early that the header's packet was the first after a drop, and was decoded.
- **Cost:** a copy of the settings for each header.
