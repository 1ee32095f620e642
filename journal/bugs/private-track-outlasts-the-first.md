# A private sound track went on air after a change of codec

- **Found by** a model-made review of the fix for private tracks.
- **Showed:** in a unit test, the first sound track went away as the second changed its codec, and the second was played.
- **Cause:** a change of codec opens the demuxer anew, which forgot which tracks had been seconds.
- **Fix:** a track that was a second stays private while the stream has fewer tracks of its kind than it had then.
- **Test:** `Playout.KeepsASecondSoundTrackPrivateThatOutlastsTheFirstAndAChangeOfCodec`.
- **Cost:** none.
