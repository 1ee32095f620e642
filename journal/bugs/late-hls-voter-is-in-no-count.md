# An HLS viewer who came just after the close was shown time

- **Found by** a model-made test of the core under faults.
- **Showed:** the mixer stood still across the close. A newcomer got the old playlist, saw 0:04, and lost its vote in a result with 0 unheard.
- **Cause:** once voting is over, an opening enrols nobody, on the ground that no screen shows time.
- **Fix:** a voter's opening is then answered only while the battle has a live segment.
- **Test:** front: `HlsBundles.AVoterWhoComesAfterTheCloseIsLedToNoListThatStandsStill`.
