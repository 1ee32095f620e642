# A private sound track went on air

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** with a first track in FLAC, viewers heard the second.
- **Cause:** FFmpeg calls such a track data, so the second passed for the first.
- **Fix:** a track of unknown content that comes before the first sound counts as that sound. A node refuses the stream, and `duelcast host` leaves it silent. A track that has been a second one stays unused if the first goes.
- **Test:** `Demuxer.NeverTakesASecondSoundTrackForTheFirst`.
- **Cost:** a stream that lists unnamed data before its sound is refused too.
