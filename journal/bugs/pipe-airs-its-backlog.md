# `duelcast host --video pipe:0` aired its backlog

- **Found by** a model-made reading of the code.
- **Showed:** what a pipe or FIFO had brought before a battle went on air in it.
- **Cause:** only an address with `://` counted as live. A pipe was played like a file, from where its reading had stopped.
- **Fix:** a pipe is a live sender. A FIFO takes one writer after another, and the end of any other pipe ends the command with an error, as before.
- **Tests:** `FedStream.APipesBacklogIsNotGivenAndItsEndIsTold` and `VideoFileTest.AFifoTakesOneWriterAfterAnother`.
- **Cost:** a writer must send in real time.
- **Regression:** a further test found that plain MJPEG was then refused, since FFmpeg needs a size for its reads unless it has probed the tracks.
- **With the fixes undone:** without the error at a pipe's end, `APipesBacklogIsNotGivenAndItsEndIsTold` hung until it was stopped after 45 s. Without the size, `AFifoTakesOneWriterAfterAnother` still passed, after 14 s. So `Demuxer.GivesEveryFrameOfBareMjpeg` was added. With the size and the live reading of pipes both undone, a run that began with that test gave no result in 10 minutes. Neither of the first two was seen to fail with pipes played as files.
