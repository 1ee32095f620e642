# A recording lacked the next battle's start, and did not say so

- **Found by** a model-made test of the clients.
- **Showed:** the next battle's stage had a clock 60 s behind, and the edge hung at the handover. 5 s were missing, and no gap was named.
- **Cause:** the recorder's own clock bounded its step back only from above.
- **Fix:** it bounds it from below too, to within two segments.
- **Test:** `tests/bugs/operator/recorder-hides-a-gap.py`.
- **Cost:** none.
