# Making a fleet joinable gave every edge one machine's certificate

**Found by** a model-made test of the operator's tools.

**How it showed.** Clients refused all other edges.

**Cause.** Each machine put its own files into its first edition, and the highest hash won.

**Fix.** `--joinable` refuses unless the certificate beside the copy is for every edge's host, or has a path from `/`. It cannot see a machine's own files, so one that differs from that can still spread.

**Test.** `FleetCommand.AFleetBecomesJoinableOnlyWithOneCertificateForAllEdges`.
