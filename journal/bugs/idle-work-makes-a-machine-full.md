# Work that gives way made a machine full, unless it was niced

- **Found by** a model-made test of outside tools. Beside a loop with the policy SCHED_IDLE, an edge without viewers was the first choice for none of its battles.
- **Cause:** `/proc/stat` counts only a positive niceness apart. SCHED_IDLE and a control group's low weight count as any other work.
- **Fix:** cores that seem over 80% full count so only while the edge's thread waits for one, by 50 µs in the mean. Otherwise only the kernel's time counts, beside the edge's own measures.
  Such work on only some of the cores still counts, and tilts the balance between machines.
- **Test:** `MachineUse.TakesBusyCoresForFullOnlyWhileItWaitsForOne`.
