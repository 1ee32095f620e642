# A WHIP picture under a new SSRC stayed frozen

- **Found by** a model-made test with the habits of real senders.
- **Showed:** her last frame under her running voice, for good.
- **Cause:** the uplink kept a track's first source, and dropped all others.
- **Fix:** a new source takes the track, and its numbers are shifted to go on. See [RTP's numbers](../rtp-numbers.md).
- **Test:** webrtc: `Each/ChangedStream.*`.
