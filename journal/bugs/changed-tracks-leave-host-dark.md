# A stream whose tracks changed stayed dark

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** behind a relay, an encoder came back with other PIDs or another codec.
- **Cause:** tracks and decoders were chosen once. FFmpeg also keeps tracks that have gone, and the first codec of each PID.
- **Fix:** the first tracks of the newest table are used, and each gets a decoder of its own. If a PID changes its codec, the demuxer is opened again on the same connection.
- **Test:** `Demuxer.FollowsTracksThatChangeTheirCodecsOrNumbers`.
- **Cost:** a change of codec can lose the picture until the next keyframe.
