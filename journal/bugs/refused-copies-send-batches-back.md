# Copies of refused votes sent whole batches back on slow disks

- **Found by** the project's own test of slow tally disks, which was a known issue.
- **Showed:** with syncs of half a second and an eighth of the gifts refused, a batch waited over 30 s.
- **Cause:** a copy of a vote that is still in the log gets no entry of its own. If the first then did not count, the copy had no answer, and its whole batch went back to its edge.
- **Fix:** such a copy gets the refusal that the next entry would give it, where that changes nothing. The longest wait is now 7.1 s, with or without refusals.
- **Tests:** `CopiedGifts.WaitAtMostTwiceAsLongIfAnEighthAreRefused`, which was expected to fail.
