# An enrolment over HTTP was withdrawn with an unserved Join of the same visit

- **Found by** `OfferedVotes.*`, the test for [the early socket](early-socket-is-no-voter.md).
- **Showed:** one order of 10,252: a sign-off, a Join, an enrolment and a dropped socket, each a millisecond apart. The enrolled voter was in no count.
- **Cause:** a fetch that changed nothing to report was not stored, so the visit's count stayed one that can be withdrawn.
- **Fix:** it is always stored.
- **Test:** sim: `OfferedVotes.*`.
