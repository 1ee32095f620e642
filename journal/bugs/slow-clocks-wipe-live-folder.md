# Restored machines with slow clocks made the current member drop its logs

**Open,** and without a test in the project, since its script needs the program of 0.5.0.

- **Found by** a model-made test of the operator's tools.
- **Showed:** two members of three are restored from before the upgrade, with clocks 10 minutes behind. The third drops its logs and sets its store aside, `status` exits 0, and three published finals are unknown. With right clocks the cell waits for the operator.
- **Cause:** a folder of another history gives way if its term is ahead of the members' middle clock, which here is that of the restored two.
- **A likely fix:** `Log::ahead_of_the_clocks` should need the member's own clock to agree.
