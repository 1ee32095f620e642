# A host could make the call deaf to whoever got her slot

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** 0 of her successor's 1,000 packets arrived.
- **Cause:** a step of 32,768 in her sequence reached the listener's SRTP, which read it the other way round.
- **Fix:** no step of over 250 leaves her uplink, and a downlink begins a new run at one of over 500. See [RTP's numbers](../rtp-numbers.md).
- **Test:** webrtc: `Downlink.NoSpeakersNumbersMakeAListenersLeap`.
