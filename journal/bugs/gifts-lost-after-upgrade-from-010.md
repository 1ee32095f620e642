# A battle that ran across an upgrade from 0.1.0 had no gift list

- **Found by** a model-made test of the operator's tools.
- **Showed:** every gift of it read `out_of_window`, also one that was sent after the upgrade.
- **Cause:** a snapshot of 0.1.0 kept no points, so the lanes' gifts did not add up to the final, and the whole ledger was given up.
- **Fix:** IDs with unknown points go into the ledger with 0, and are shown with null. For their hosts, the known gifts must not exceed the final.
- **Test:** `tests/fixtures/open.test.js`, on the data of 0.1.0.
- **Cost:** such a list also has the free votes that those hosts had at the upgrade, since nothing tells them apart. `points` in a list can be null.
