# Closes come too late on some simulator seeds (open)

- **Found by** a sweep of 1,500 fresh seeds, shortly before this file was added. Seeds 9400420, 9400466, 9400987, 9401092 and 9401157 failed, and every later commit reshuffles them.
- **Cause:** not traced. None of 1,000 failed before [the close began to miss a lost edge's voters](voters-die-with-their-edge.md), so that is the first suspect.
