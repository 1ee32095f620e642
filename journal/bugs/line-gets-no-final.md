# A viewer in line never saw the final

- **Found by** runs on many machines. In one on 64, with 45,837 runs ended, one viewer never had its final. In a full fleet of 248 the slowest 1% had none, and 278 runs ended as `out_of_window` around the last close.
- **Cause:** only a segment carried the final. A viewer whose run was ended, or whose resume was refused, got none, and was not told of the end either. That the one viewer was such a one is an inference: a sweep of 492 plays without a line had lost no final.
  Those 278 had waited in line for over two minutes. They were called when the close freed seats, and asked for an index whose cut was gone. `duelcast watch` then exited.
  The 292 *battles* without a final in that run were still voting, since their closes waited at shut doors.
- **Fix:** the edge sends Final to its line within 5 s, and [calls it at the end](line-misses-the-end.md). `duelcast watch` joins anew after `out_of_window`, as the player did.
- **Test:** `InLine.ViewersGetTheFinalWhileTheResultIsShown`.
