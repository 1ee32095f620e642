# A wave of bans kept a call from naming the next battle

- **Found by** a model-made test of limits, on real processes.
- **Showed:** at 28 bans a second, `end` with a `next` got no answer for 31 s.
- **Cause:** the shard takes a naming only if it has passed on exactly the present bans, and each new one voided its round.
- **Fix:** after a round in vain, new bans give way. See [bans.md](../bans.md#long-chains-and-waves-of-bans).
- **Tests:** `BansInAChain.LetItBeNamedAmidAWaveOfThem` failed without the fix.
- **Cost:** a ban can then wait for that naming, or be answered 503. Its viewer is out after 1 s.
