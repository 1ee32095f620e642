# A viewer's sign-off outlived a stop of the clock

- **Found by** a model-made review of the design.
- **Showed:** a page's own countdown ran out first, so it signed off. Its later timely vote missed a result with 0 unheard.
- **Cause:** a sign-off cleared its viewer while the stage's countdown showed time.
- **Fix:** before the stage's zero it clears only with `leaves`. A first version answered `conflict` otherwise, which would have broken pages that follow the manual of 0.9.0.
- **Test:** `DoorsVoters.AreNotClearedByASignOffWhileTheCountdownShowsTime`.
- **Cost:** a page that leaves early without `leaves` stays unheard.
