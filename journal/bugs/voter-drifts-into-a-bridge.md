# A voter on a thin rung got a bridge long after its hiccup (open)

- **Found by** random seed 13002032 of `f2f3469`.
- **Showed:** at 10 kbit/s with segments of 1 s, a viewer was 1.3 s behind after 0.2 s offline. It drifted to 1.5 s, and got a bridge 20 s later, which broke `gapless`.
- **Cause:** the cap leaves such a viewer under 3% beside its segments. The answers to its votes and taps took that, and for 10 s after a resume the first bucket drains more slowly still.
- **No fix was tried.** Holding the answers back would let it catch up, but they are already late at that rung.
- **Test:** `SeedFinds.AViewerWhoVotesAndSwitches*`, which is expected to fail.
