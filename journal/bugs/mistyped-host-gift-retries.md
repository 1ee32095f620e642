# A gift for a mistyped host gets 503 until the close

**Open,** but for the cases that an edge can decide.

- **Found by** a model-made review of [the journal](../conditional-calls.md), which had it as a price.
- **Fixed:** a gift is `unknown_host` at once if nobody can ever be seated under that ID, as it is empty or too long, or the battle has had its 32 hosts. `Door.AGiftForAHostWhoCanNeverBeSeatedIsRefusedAtOnce` was seen to fail.
- **What is left:** a gift for `anna` looks the same whether `ana` was meant or Anna's seating is on its way. In the second case an earlier copy of the gift may arrive after the seating and count, so a lasting refusal would invite a wrong refund.
  A gift in a lobby is the same case, with the start in place of the seating.
- **What would fix it:** the lanes could store refused IDs, so that no later copy counts. That was not built. It would also refuse the early gifts that the manual promises to count.
- **Test:** `Door.AGiftForAMistypedHostIsRefusedBeforeTheClose` is expected to fail.
