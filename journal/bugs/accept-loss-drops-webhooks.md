# After an accepted loss, stored finals were never posted

- **Found by** a model-made test of the operator's tools.
- **Showed:** in a cell of one, three battles run, end and are stored while the webhook answers 500. The log loses its end, and the operator accepts that. All three read `exact`, and none is posted.
- **Cause:** `Rewind` had only those stored results posted again whose battles the log still had.
- **Fix:** the entry that skips results also names all between the log's last sequence and the store's (`step::PostAgain`), up to the limit on waiting finals. A damaged row is named too, and posted once it is mended, so it holds up no shard.
- **Tests:** `tests/bugs/operator/accept-loss-drops-webhooks.py` and `Rewound.StoredFinalsOfBattlesThatTheLogHasForgottenArePosted`, which fail without the fix.
- **Cost:** a new step in the stage's log. The platform gets those finals again even if it had taken them. A shard that has gone back first reads up to 100,000 rows, and writes an entry of up to 2.4 MB.
