# An early outage left the platform seconds to sign off, where the manual gave it a minute

- **Found by** a model-made test of the core.
- **Showed:** after a tally's outage of 62 s early in a battle, a gift that came 10 s after the grace was `closed`.
- **Cause:** all of a close's waits share one minute, and the manual did not say so.
- **Fix:** the manual says it. The program is unchanged, since no close may be over 65 s late.
- **Test:** none, as only the manual changed.
- **Cost:** none.
