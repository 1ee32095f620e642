# A slow clock revived an expired token if its machine started alone

- **Found by** a model-made test of [the fix for a start](slow-clock-revives-at-a-start.md).
- **Showed:** a machine whose clock was an hour behind restarted while its links were out for 8 s. Its edge took an expired token, whose held vote counted afterwards.
- **Cause:** after 5 s the edge trusted its own clock, though it could serve nobody yet.
- **Fix:** while it hears no other machine it waits for 60 s, unless its own has most of a stage cell. It cannot wait for good, since it asks only machines nearby, and a far one may be all that is left.
- **Test:** edge: `FleetTime.AWrongClockIsNotTrustedForStartingAlone`.
- **Cost:** after a lonely minute the bug is back. If all machines nearby are lost, a new edge without time servers serves nobody for that minute.
