# Voters who signed out and then moved forced the close

- **Found by** a model-made test of [visits](../visits.md), which caused it.
- **Showed:** five voters took spectators' tokens, and their edge restarted. The result was a minute late and `forced`.
- **Cause:** their runs stayed open, and their next edge took them for spectators. So they were missing.
- **Fix:** for the wait, a voter has left while its token may only watch and all its votes are answered. It counts as a spectator meanwhile.
- **Test:** `OpenSockets.ACloseDoesNotAwaitVotersWhoHaveSignedOut`.
- **Second fix:** such a voter still counted as unheard. Its edge now probes it at once, and clears that run if the Echo says that all votes are answered. A later sign-in counts again (`AVisit.CountsAgainIfItSignsOutAndIn`).
