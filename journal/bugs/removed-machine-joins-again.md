# A removed machine served again 3 s later

**Found by** a model-made test of the operator's tools.

**How it showed.** It joined as a new one, without its drain.

**Cause.** Its service still ran, and the fleet takes any unknown name.

**Fix.** The command refuses to remove a machine that still reports. It also refuses to take away a zone or region with which a machine may have been started.

**Test.** `EditsOfMachines.ThatTheyWouldUndoOrRefuseAreRefused`.
