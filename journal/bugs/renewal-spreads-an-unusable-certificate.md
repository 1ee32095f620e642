# `--renew` gave every edge an unusable certificate

**Found by** a model-made test of the operator's tools.

**How it showed.** An expired pair shut all clients out at once. With the wrong key, no edge came back from a restart.

**Cause.** The command sent the files as bytes, and only nodes looked at them, when the good pair was gone.

**Fix.** The command loads every new file as a node does. It also refuses a certificate that is not valid now, was issued before the fleet's, or lacks a name that edges need. It goes by the start and not the end, since a switch to short-lived certificates is sound. Each command brings the files beside the copy up to date. A node still takes up an expired certificate that is copied to it and reports that, since its own clock may be the wrong one.

**Test.** `TravellingFiles.*`.
