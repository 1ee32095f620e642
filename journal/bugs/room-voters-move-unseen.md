# Voters under a room's token who moved with nothing to send forced the close

- **Found by** a model-made reading of the code and the journal.
- **Showed:** six who only voted lost their edge, and dialled another. The close was a minute late and `forced`, with all six unheard.
- **Cause:** [their new sockets named no battle](moved-voters-force-close.md#when-their-edge-dies).
- **Fix:** from format 12 on a pass names its battle, and an idle socket enters that.
- **Test:** sim: `LostEdge.AMajorityThatHasMovedWithNothingToSendIsHeardByItsPasses`.
- **Cost:** a pass is 16 bytes longer. Clients that show no pass keep the bug.
