# A gift for a mistyped host gets 503 until the close

- **Found by** a model-made review of [the journal](../conditional-calls.md), which had it as a price.
- **First fix:** a gift is `unknown_host` at once if nobody can ever be seated under that ID, as it is empty or too long, or the battle has had its 32 hosts. `Door.AGiftForAHostWhoCanNeverBeSeatedIsRefusedAtOnce` was seen to fail.
- **What that left:** a gift for `anna` looks the same whether `ana` was meant or Anna's seating is on its way. In the second case an earlier copy of the gift may arrive after the seating and count, so a lasting refusal would invite a wrong refund.
  A gift in a lobby is the same case, with the start in place of the seating.
- **Fix:** [its lane stores the refusal](refused-vote-counts.md), so the gift is `unknown_host` at once and no copy counts for a later guest. A gift in a lobby still waits for the start, as the manual promises.
- **Test:** `Door.AGiftForAMistypedHostIsRefusedBeforeTheClose`, which was marked as failing.
- **Cost:** a gift that overtakes its guest's seating is refused, where it used to wait. A back end must send her gifts only once the seating has been answered.
