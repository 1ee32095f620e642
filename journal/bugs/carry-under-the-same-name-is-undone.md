# The old machines undid a carry under the same names

**Found by** a model-made test of the operator's tools.

**How it showed.** While the folders were copied, the old machines wished their names back, and the cells stayed stopped.

**Cause.** A page that the operator had placed counted as silent since long ago.

**Fix.** A folder that has held the name gives up when the operator puts it elsewhere. The edit gives the page a new folder, which the copy takes for its own, so the original never passes for it.

**Test.** `ThreeKeepers.ANameThatTheOperatorHasMovedStaysThereThoughTheFolderIsACopy`.
