# A check blamed the wrong edge for a tap that was given up

- **Found by** the simulator, at seed 9100393 of 283b043.
- **Showed:** a viewer refused a tap itself, and by the check no fault had touched it.
- **Cause:** the viewer had moved to its second connection on that edge's Ready, and the edge was then paused. The check knew a connection only from bytes that came after the move, so it blamed the former edge. It would also have excused a healthy edge that never answered, if the former one had failed.
- **Fix:** such a connection counts from its Ready, and is judged like any other.
- **Test:** `MovedTap.*`. Both fail without the fix, one in each direction.
- **Cost:** none in the product.
