# A chain of battles could ban nobody after 1,000

- **Found by** a model-made review of the documents.
- **Showed:** by reading: a battle that had inherited 1,000 bans refused its first own one.
- **Cause:** inherited bans counted against the battle's limit.
- **Fix:** a battle may make 1,000 of its own, and hold 20,000 in all. That moves the end of a chain's bans and does not remove it. The whole list travels with each change of the battle, so no limit would need bans to be sent as changes. Dropping the oldest would let a banned viewer back without a word.
- **Looked at again,** by reasoning only. A list that never forgets must end somewhere, and this end is a clear `conflict`. Letting a further ban hold only in its own battle would make a refused call take effect, or an accepted one lapse. A platform can start a new chain, and give no more tokens to those whom it has banned.
- **Why some limit must stay:** a ban is never lifted, holds in every later battle, and must hit nobody else. So a chain must tell every set of n banned viewers from every other, which takes room that grows with n.
  Today the list travels in one message, and a link takes none over 128 MB. That proves a limit, but not this one: sending bans as changes would allow a much higher one, and was not tried.
- **Tests:** `Bans.InheritedOnesLeaveABattleItsOwnThousand`. `ChainOfBattles.CanAlwaysBanOneMore` is expected to fail.
- **Cost:** a change of a battle with a full list takes 180 KB to each node that watches it, where it took 9 KB. It applies to battles that are created in format 10.
