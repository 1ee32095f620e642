# Turning `client_tls` on made the manual's restart loop wait for ever

- **Found by** a model-made test of the operator's tools.
- **Showed:** the loop hung at the first machine.
- **Cause:** `status` rightly exits 1 while any edge refuses the file, which each does until its restart.
- **Fix:** the manual says what to wait for in this case. The program is unchanged.
- **Test:** none, as only the manual changed. The finder's script still runs the old loop.
- **Cost:** none.
