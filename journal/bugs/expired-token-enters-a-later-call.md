# An expired token entered the call of a later battle

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** she was heard in a battle that was created 10 s after the expiry.
- **Cause:** the date was checked only as she left the ended battle.
- **Fix:** each review asks the gate, for as long as she is between battles. See [One gate](../one-gate.md).
- **Test:** stage: `Each/HostsDoors.AnExpiredToken*`.
