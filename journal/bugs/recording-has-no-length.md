# A recording stated neither its length nor its frame rate

- **Found by** a model-made test with other players.
- **How it showed:** Firefox took 21 s for 0.5 s, and ffmpeg guessed a lower frame rate.
- **Cause:** a fragmented file has no length at its start. Segments spread 7 and 8 frames in turn over 250 ms.
- **Fix:** at a clean end the file is copied into a plain MP4, which then takes its place. Frames are moved onto the ticks of the true rate.
- **Test:** `ARecording.StatesItsLengthAndHasAnEvenFrameRate`.
- **Cost:** the copy takes time, and room for a second file. A frame's time moves by up to one frame.
- **Mistakes on the way,** which a model-made test of the fix found: the copy went by the file's first name, and so replaced another recorder's file if the first had been moved. And a copy that failed ended the command. It now follows the open file, and only warns.
