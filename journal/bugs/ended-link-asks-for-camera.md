# A dead link asked for the camera

- **Found by** a model-made test of the hosts' page.
- **Showed:** an ended or synthetic battle, or a missing seat, was named only after Go live.
- **Cause:** the check of the link ignored what the battle said.
- **Fix:** the page follows the link as a feed would, every 2 s while she is off air, and offers Go live only while that could work.
- **Test:** `tests/web/host-page.test.js`, "a link that cannot put her on air".
- **Cost:** a read of the battle every 2 s for each page that is off air.
