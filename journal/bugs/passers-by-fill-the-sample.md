# Viewers who had left hid a cut of all who stayed

- **Found by** a model-made test of the new close.
- **Showed:** after 600 viewers had passed by, a cut of the other six ended `exact` with 259 of 310.
- **Cause:** a voter who had left kept a place in the sample for a minute, and a goodbye from just before the cut counted as a voice that was heard.
- **Fix:** goodbyes travel beside the 64 places, and count only if they came after the silence began.
- **Test:** `Voters.WhoStayAreAwaitedHoweverManyHavePassedBy`.
- **Cost:** a mark may be twice as long. If a whole audience leaves at once and four of them without a goodbye, the result is `forced`.
