# A result could lack a gift that was bought in time, and nothing in it said so

**The claim is fixed. The missing gift is open** for battles without `await_sign_off`.

- **Found by** a model-made review of the promises and defaults.
- **Showed:** a gift that its back end holds up beyond the grace is `closed`, and the result is `exact` with 0 unheard. The manual's walk-through and example used no sign-off, and said to go by `winners` also in a `forced` or `capped` result.
- **Fix:** every new battle states `signed_off`, which is false unless the platform has vouched for its gifts. The walk-through and the example back end await the sign-off, and pay only on an `exact` result.
  A later model-made review found that the example of a match still sold gifts without a sign-off, and named a winner in any result. Both examples now say that somebody wins only if the result is `exact` and signed off.
- **Why no default can do it all:** take a back end that never signs off. In one history it has no further gift. In the other it holds one for 30 s. The fleet gets the same messages in both until then, so it closes at the same time.
  That either makes a calm close 25 s late, or loses the gift. Only the platform's word tells the two apart.
- **Not taken:** awaiting the sign-off by default, or once a battle has had a gift. Every battle of a back end that was written for 0.9.0 would be a minute late and `forced`.
  Emptying `winners` in such results would break back ends that pick the next round by it.
- **Tests:** `Door.EveryResultSaysWhetherThePlatformHasVouchedForItsGifts` was seen to fail. `Door.AGiftThatItsBackEndHoldsUpCountsWithoutAwaitSignOff` is expected to fail.
- **Cost:** one more key in a battle's JSON.
