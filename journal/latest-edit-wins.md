# The operator's latest edit wins

**The problem.** Four model-made tests of restores each lost a confirmed edit, in every run. Of two histories of the fleet file the longer won, and a file that the operator handed to a machine had no age.
An autoscaler writes thousands of editions a day, so an abandoned history stayed the longer one for days.

**The rule.** An edition's count is the time of the operator's last edit in tenths of a second, times 100,000, plus the editions since. A copy names that edit in its first line.
A given file counts as just below every edition with the same edit. So it beats a backup from before the edit, and never the fleet that it was copied from, even if somebody has changed it by hand.

| Option | Why not |
|---|---|
| Jump ahead whenever all keepers restart | Restored keepers would beat the running fleet, and originals their images |
| A random name for each founding of `[join]` | It mends one of the four, and cannot tell which side is the later |
| The edition's whole count in the copy, raised to the clock's milliseconds by each edit | A copy would then also be "later" by automatic editions alone. After a restore the next command would move members back to where they were, which nobody asked for |
| Whole seconds | A script makes 20 edits in a second, and would run ahead of the clock for longer than a restore takes |
| Milliseconds times a million | The count is a gauge, and a double has 53 bits |
| A key in place of the comment | 0.11.0 refuses unknown keys, and a machine must be able to go back |
| Refuse a command whose copy is later than the fleet | The removed key would work until the operator has found out what to do. The copy is judged like any edit instead |

The command first gave the fleet the whole later copy. That also listed machines in the states and at the addresses of the copy's time, and the next edit found too few of them serving. So it now takes only what the operator decides.

**What it costs.** Nothing on the wire: 0.11.0 takes any higher count. A machine with members now also asks around for up to 1.5 s at its very first start.
An edit with `--unchecked` and no machine in reach has the power of `--without-writer`, and says so. After a clock that was ahead, edits count up by one, so the history with more edits wins.
100,000 automatic editions without an edit pass for an edit that is 0.1 s later.
