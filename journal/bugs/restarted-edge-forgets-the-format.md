# An edge that had just started created battles with the old codec version

- **Found by** a model-made test of the operator's tools.
- **Showed:** a create that reached an edge before any of its links was up got `codec_version` 5 in a finalized fleet, and so lacked this release's fixes of the picture.
- **Cause:** an edge has no disk, so it believes in the oldest format until it hears a peer.
- **Fix:** an edge that does not believe in the newest format first asks the stage, whose answer bears the fleet's.
- **Test:** `tests/bugs/operator/restarted-edge-forgets-the-format.py`.
- **Cost:** a round trip to the stage for each create, until an upgrade is finalized.
