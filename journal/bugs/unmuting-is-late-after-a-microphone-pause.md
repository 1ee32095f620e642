# After a pause of her microphone each unmuting was that much late

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** 6.2 s in place of 0.3, in Chromium.
- **Cause:** the sound's timestamps rest with the microphone, which looked like a lag.
- **Fix:** the node asks for a sender report, and adds the rest that it shows. She was then heard after 0.3 s. See [RTP's numbers](../rtp-numbers.md).
- **Test:** webrtc: `AMicrophonesRest.*`.
