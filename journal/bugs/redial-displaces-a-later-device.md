# A left encoder's redial displaced a device that she had chosen after it

- **Found by** a model-made reading of the fixes for 0.10.0.
- **Showed:** a device that had opened its feed, but had sent no chunk when the redial's wait was over, was stopped.
- **Cause:** a redial yielded only to a device that was sending, and otherwise took the seat's `since`. That could be higher than a plain dial at the same moment would have got.
- **Fix:** it also yields wherever such a plain dial would.
- **Test:** `tests/bugs/hosts/redial-displaces-a-later-device.py`.
- **Cost:** none.
