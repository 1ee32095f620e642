# The battle list was cut off, or left battles out

**Found by** a model-made test of the API, and a model-made review.

**How it showed.** A page of 18 MB ended after its first 327 KB, at each retry. An edge whose fleet file lacked a stage cell listed the rest as if it were all.

**Cause.** Pages were bounded by count alone, and a connection is dropped at 16 MB. The edge asked only the cells of its own file.

**Fix.** A page ends at 1 MB of encoded battles, with a cursor. Leaders name the stage cells that they know and that are not draining, and an edge that lacks one answers `unavailable`.

**Test.** `Commands.APageOfLargeBattlesIsShortAndItsCursorLeadsToTheRest` and `Commands.AnEdgeWhoseFileLacksAStageCellGivesNoList`.

**Cost.** Links changed. If a cell is removed without draining, the list is `unavailable` until the leaders have the new file.

`tests/bugs/api/list-page-cut-off.py` first wanted all 1,000 battles on one page. It now follows the cursors, and wants each battle once.
