# A recording lacked the video of large segments

- **Found by** recording `seat0.portrait3` with detailed footage. The file had sound alone, and the command exited 0.
- **Cause:** FFmpeg reads a fragment's boxes and then seeks back to its frames. A `data:` address cannot seek beyond its buffer of 32 KB, and the loop took that error for the end.
- **Fix:** segments are read from seekable memory. `av::got` tells an error from the end, and a segment must give every frame that it lists.
- **The same kind:** a hole in a host's MPEG-TS or Ogg file ended it, so that it started over (199 of 400 frames). It is now skipped. The sound's encoder and a benchmark ignored errors too.
  Ingest's decoders still skip damaged packets, on purpose.
- **Tests:** `ARecording.*` and `VideoFileTest.AHoleInAFileIsNotItsEnd`, all seen to fail.
- **On real processes:** all eight sizes, with up to 57 KB a segment, through two edges' deaths and `next`. No video frame was over 36 ms after the last, and no frame of sound over 39 ms. A full tmpfs gave an error and a file that decodes.
- **Found on the way:** heavy noise gave chunks of 200 KB at the coarsest quantiser, which edges refused. `chunk_within` now halves such a picture.
- **[Fixed later](recording-has-no-length.md):** segments of 250 ms have 7 and 8 frames in turn. When ffmpeg converts a recording, it can guess a lower rate and warn of repeated timestamps.
