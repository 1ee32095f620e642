# The authority of the nodes' certificate expired unseen

- **Found by** a model-made test of the operator's tools.
- **Showed:** with the old and the new authority listed, the old one ran out. `status` exited 0, and a machine that restarted was shut out.
- **Cause:** only the longest-lived authority was watched.
- **Fix:** a node watches the authority whose key has signed its chain.
- **Test:** server: `Certificates.TheAuthorityThatSignedIsWatchedAndNotItsSuccessor`.
- **Cost:** a signature check for each authority, at each edit of the fleet file.
