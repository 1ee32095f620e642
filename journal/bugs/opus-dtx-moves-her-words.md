# With Opus's DTX her words were off her lips

- **Found by** a model-made test with the habits of real senders.
- **Showed:** every other word came 0.3 s early.
- **Cause:** three things. The decoder took a gap of under 400 ms for jitter. GStreamer's sender reports were wrong by its whole running time, which cancelled out only while both tracks sent, and so moved the picture by up to 264 ms. And sound with pauses remembered a stall 2 s longer than the picture, so the two were timed apart.
- **Fix:** a gap in Opus is real until the track has shown jitter. A report that is over 1 s from her packets is ignored. All tracks forget a stall at the same moments. All 23 words then had the same 33 ms, in three plays.
- **Test:** ingest: `SoundDecoder.KeepsTheSilencesThatOpusLeavesOut`, `Lateness.*`. webrtc: `Recorder.MovesThePictureByHerReports*`.

With only the first fix, words were up to 233 ms off. With the first two, one word at the start was up to 2 s off, in two plays of three. Filling the gaps with silent frames lost on paper: they can be written only when the next word comes, and would look late.
