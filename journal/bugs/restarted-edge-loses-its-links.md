# In a later upgrade, a restarted edge of this release would have lost its links

- **Found by** the audit of an upgrade from format 10 to a made-up 11.
- **Showed:** peers of the later release ended their links to it: "it writes format 9".
- **Cause:** a node without a disk starts in its program's oldest format, until a peer has told it the fleet's. That is one before the next release's oldest.
- **Fix:** a node reads messages of every format from 9 on. The handshake still refuses programs that are two formats apart.
- **Test:** `scripts/test upgrade`.
- **Cost:** none.
