# Surround AAC from a current ffmpeg was refused

- **Found by** two model-made tests.
- **Showed:** "the stream has the codec mp4a".
- **Cause:** Enhanced RTMP's message that names the speakers was taken for another codec.
- **Fix:** it is left out, as is video's metadata.
- **Test:** `RtmpSession.DescriptionsOfSpeakersAndColoursAreLeftOut`.
- **Cost:** none.
