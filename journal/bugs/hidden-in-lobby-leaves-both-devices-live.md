# Two devices stay live if the rematch's lobby hides the host

- **Found by** a model-made test of the fix for [two live devices](two-devices-both-live.md). 0.9.0 has it too.
- **Showed:** she went live on a second device in a lobby where she was blanked. 10 s after zero the first was still on air in the battle before.
- **Cause:** the first device gives way only while a later one feeds the next battle. That is read from `on_air.feeding`, which leaves out blanked hosts.
- **Fix:** the answer to a read also names the blanked hosts whose chunks are arriving.
- **Tests:** `Rematch.SharesOneDeviceThoughItHidesTheHost` and `Rematch.StopsNoDeviceForASoundCheckThatItHidAndThatIsOver`.
- **Cost:** one byte in each answer of a stage. It acts after `finalize`.

Counting every blanked host as fed lost on paper: a finished sound check in a hidden lobby would stop her only device at zero, which is worse.
