# An ended battle's pictures were served for as long as somebody asked

**Found by** a model-made test of the media path.

**How it showed.** The last segment was still 200 after 140 s, and after a take-down. A fetch of `newest` waited for an index that never came, and was 504.

**Cause.** A stream trimmed its cache only when it stored a segment, and a mixer kept the newest cut until a newer came. `newest` forgot an index that was gone, even the last.

**Fix.** A stream drops a segment past its window when it is asked for, and asks its source again. It does not refuse by itself, since its fleet file may differ and a cut's age may be unknown. A mixer lets the last cut go, and `newest` keeps the last index.

**Test.** `Door.AnEndedBattlesLastPictureExpiresThoughItIsAskedForAllTheTime`.

**Cost.** One reading of the clock for each cache hit, not measured.
