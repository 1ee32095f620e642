# A gift for a mistyped host could not be settled until the close

- **Found by** a model-made review of [the journal](../conditional-calls.md), which had it as a price.
- **Fixed:** a gift is `unknown_host` at once if nobody can ever be seated under that ID, as it is empty or too long, or the battle has had its 32 hosts. `Door.AGiftForAHostWhoCanNeverBeSeatedIsRefusedAtOnce` was seen to fail.
- **Why the others get 503:** a gift for `anna` looks the same whether `ana` was meant or Anna's seating is on its way. In the second case an earlier copy of the gift may arrive after the seating and count, so a lasting refusal would invite a wrong refund.
  A gift in a lobby is the same case, with the start in place of the seating.
- **Tried and undone:** [the lane stored the refusal](refused-vote-counts.md), as it does for a free vote. The gift was then `unknown_host` at once, and no copy of it counted later.
  But a paid gift that overtook its guest's seating was refused too, which 0.9.0 promises to count.
- **Why no edge can decide it:** take two histories with a gift for `anna`. In one she is never seated, and in the other just before the close. The fleet gets the same calls in both until then, so a refusal in the first is one in the second.
  The 503 names the ID as one that no host has, so a back end can see its mistake at once.
- **Fix:** the platform decides. `DELETE gifts/ID` travels as a gift with an objection, so its lane either has counted the ID or stores a refusal that binds every copy. That needed no new message or entry, and works before `finalize`.
  From format 11, withdrawals have room that refused votes cannot use up.
- **Tests:** `Door.AGiftForAMistypedHostIsSettledBeforeTheClose` and the three after it, and the example back end in `backend.test.js`.
