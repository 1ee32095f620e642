# Padding did not count against a sender's bitrate

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** the node took 208 Mbit/s for as long as she sent.
- **Cause:** only demuxed packets were charged.
- **Fix:** bytes are charged where they enter the node, for RTMP, SRT and WebRTC, at 55 Mbit/s.
- **Test:** ingest: `QueuedPipe.ChargesAllBytesWhateverTheyHold`.
