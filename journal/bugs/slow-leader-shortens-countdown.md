# Countdowns end early after an outage that a leader with an earlier clock ends

Open.

- **Found by** a model-made test of the clients. Release 0.6.0 has it too.
- **Shows:** a leader whose clock is 20 s ahead dies, and the stage is out for 12 s. Live viewers then reach zero, and stop voting, with 12 s left.
- **Cause:** a client tells a late cut from a late delivery by `cut_ms`, which is the leader's wall clock. The outage does not show in it, so it passes for the viewer's own delay.
- **Test:** `tests/bugs/clients/slow-leader-shortens-countdown.mjs`, which is expected to fail.
- **No fix has been tried.** Two are left:
  - The stage could keep `cut_ms` moving by the gap that it has measured. It also dates cuts and closes by that field after a restart, so that needs a field of its own.
  - Clients could forgive a delay that stays through live pictures. Behind a proxy such a delay can be real, and they would then show time that the battle does not have.
