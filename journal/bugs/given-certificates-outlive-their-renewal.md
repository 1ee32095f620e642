# The certificates beside a given file outlived their renewal

**Found by** a model-made test of the operator's tools.

**How it showed.** A new node secret brought the first day's certificate back. Once the retired key was deleted, the machine did not start.

**Cause.** A machine always read the files beside `--fleet`, which `--renew` never touches.

**Fix.** It keeps those of its last run where these are missing or older.

**Test.** `TravellingFiles.AMachineKeepsItsOwnWhereThoseBesideTheGivenFileAreMissingOrOlder`.
