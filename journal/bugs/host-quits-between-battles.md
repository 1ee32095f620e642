# `host` exited at an outage between two battles

- **Found by** a model-made test of the clients and commands.
- **Showed:** the stage was away for 15 s while it waited for the next battle, and it exited 1.
- **Cause:** the calls between battles gave up after 8 s.
- **Fix:** after the first battle it asks until it has a lasting answer. A host who is removed from a later battle now gets an error, and not "The battle has ended".
- **Test:** `Commands.AHostOutlastsAnOutageBetweenTwoBattles`.
- **Cost:** none.
