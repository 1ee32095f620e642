# `--without-writer` and changes to a copy dropped edits without a word

**Found by** a model-made review.

**How it showed.** Stated by the manual, and not played.

**Cause.** A forced edit built on the first machine that answered, and a fetch overwrote the copy.

**Fix.** Without a writer the command asks up to 30 machines, and builds on the copy if that is later. With a writer it takes the vote after all. A copy whose head was changed by hand is kept as `.old`, and both commands say that the fleet lacks it. An edit that only the absent keepers have cannot be known.

**Test.** `Writer.AForcedEditBuildsOnAnEditionThatOnlyAnotherMachineHas`.
