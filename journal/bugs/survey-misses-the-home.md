# A slow machine made a load run kill every mixer

A model-made review found these on 14 namespaces, before the whole peak's second run.

- **Seen:** with the command of the top battle's home stopped for 2.5 s across the survey, the fault killed all 10 mixers and another machine.
- **Cause:** the survey left slow machines behind, and `pick = "all"` takes every node of a role in which none shows any load.
- **Fix:** the survey is made up to eight times while a silent node may be the victim. The same stop then gave the right victims, 2 s late. After a stop of 7 s the fault is left out, and the run fails for that.
- **Also seen:** a machine that dropped all packets for 36 s of the setup ended the run with no verdict, in spite of `--one-setup`. That run now fails, and is judged.
- **From the code:** one failed road ended its part, and so the run. Its viewers now count as lost.
