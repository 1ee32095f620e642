# Two devices stay live if the rematch's lobby hides the host

- **Found by** a model-made test of the fix for [two live devices](two-devices-both-live.md). 0.9.0 has it too.
- **Showed:** she went live on a second device in a lobby where she was blanked. 10 s after zero the first was still on air in the battle before.
- **Cause:** the first device gives way only while a later one feeds the next battle. That is read from `on_air.feeding`, which leaves out blanked hosts.
- **Fix:** none yet, and none was built. The stage's answer must say whether a blanked host's chunks arrive, which needs a new field in a message between nodes.
- **Test:** `Rematch.SharesOneDeviceThoughItHidesTheHost`, which is expected to fail.

Counting every blanked host as fed lost on paper: a finished sound check in a hidden lobby would stop her only device at zero, which is worse.
