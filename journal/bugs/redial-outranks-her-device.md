# A left encoder's redial outranked her device, or yielded to a dead one

- **Found by** a model-made test of the hosts' connectors, in [an earlier fix](redialling-encoder-takes-the-seat-back.md).
- **Showed:** a redial between two battles put the unattended encoder on air. One during a battle left her dark in its waiting rematch. An encoder that she came back to, or a phone that roamed back to its first address, yielded for good to a connection that had died.
- **Cause:** a redial that found a seat unfed for a moment opened it with a new `since`. The node took any sender that had once had a picture for sending.
- **Fix:** a redial takes the seat's present `since`, so it never outranks her last choice. It leaves each battle to her other devices for 2.5 s first. A sender that has been silent for 2 s displaces none.
  A wrong guess now costs only that wait, so an encoder that a twin has displaced counts as left too.
- **Tests:** `tests/bugs/hosts/redial-in-the-break-takes-the-seat.py`, `twin-encoder-takes-the-seat-back.py` and `IngestRole.AnEncoderThatSheComesBackToDoesNotYieldToOneThatHangs`.
- **Cost:** an encoder that she comes back to within 30 s is on air about 4 s later.
- **Failed:** judging 2.5 s after the dial. The tile still held the last picture of an encoder that had hung just before it. A further test found that a node which stopped during the wait forgot the redial (`IngestRole.ARedialThatADrainEndsIsStillOneAtTheNextNode`, which fails with that fix undone).

## A race in the fix

CI failed once in `IngestRole.AnEncoderThatSheComesBackToDoesNotYieldToOneThatHangs`, and so did one of twelve runs beside each other. The redial stayed off the air for good.
By reading, the stage still showed the hung encoder as feeding when the redial's 4 s were over. A redial now counts as her choice once a rival that is on air at its node has fallen silent. The test then passed 24 of 24. A hung rival at another node still meets that race (`tests/bugs/hosts/redial-yields-to-a-hung-encoder.py`). A longer wait would close it, but her tap on Stop would then air the unattended camera more often.
