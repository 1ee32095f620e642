# A first vote and a Leave left their voter unheard

- **Found by** a model-made test of votes, from a lead.
- **Showed:** with no fault, the vote counted and `unheard_voters` was 1, in 30 of 30 battles.
- **Cause:** the edge lacked the battle, so the Leave found no seat. The vote later enrolled its voter, whom nothing cleared.
- **Fix:** votes that wait for their battle remember how their visit has ended. After a Leave, the voter is enrolled and then cleared like any other, once its votes are decided.
- **Test:** `OwnWord.ComesWithFirstVotesAtAnEdgeThatLacksTheBattle`.
- **Cost:** one small allocation for a socket whose first vote comes before its battle.
