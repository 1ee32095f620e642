# The manual had a back end and the close wait for each other

**The manual is mended. [The 503 behind it](mistyped-host-gift-retries.md) stays open.**

- **Found by** a model-made test of the core.
- **Showed:** with `await_sign_off` and no fault, one gift for a guest who was never seated made the close 64 s late and `forced`, also in 0.9.0.
- **Cause:** the manual said to sign off once every gift has its verdict. Such a gift gets one only after the close, which waits for the sign-off.
- **Fix:** the manual says not to wait for a gift whose host is not in the battle. It cannot count unless the back end seats her, so the back end knows when it may sign off. The finder's script follows the old advice, and still gets a `forced` result.
- **Weighed, not built:** refusing such gifts from zero on. A guest who is seated in the grace or in added time would lose gifts that 0.9.0 promises to count.
- **Test:** `Door.ASignOffNeedNotWaitForAGiftWhoseHostIsNeverSeated` follows the new advice. The program has not changed, so this test never failed.
- **Cost:** back ends must make that exception.
