# Voters who had moved were missed, and the close was forced

- **Found by** a model-made test of the core.
- **Showed:** after a planned drain, closes came 64 s late as `forced`, with every vote counted. It took viewers who had renewed their tokens (8 of 16 closes), who only voted, or who said goodbye at the new edge.
- **Cause:** a voter was a token's text, so one viewer was silent at the old edge and another was present at the new. A socket that only votes named no battle at its new edge. Goodbyes were forgotten with their edge's watch.
- **Fix:** a voter is its `sub`, and a renewal moves the seats of any other token. A model-made review saw that viewers may share a `sub` if a `jti` tells them apart, so that a cut-off audience would pass for one voter. Such tokens count by themselves. An idle socket takes a seat in its token's battle. The stage keeps goodbyes.
- **Test:** `tests/bugs/record/moved-voters-are-known.mjs` and `Voters.WhoWereSentOnAreNotMissed*`.
- **Cost:** a token with a `jti` or without a `sub` that is renewed only for the move is still two voters. A room's token that only votes is not awaited after a drain, and is missed after a broken socket until it votes again.

## When their edge dies

- **Found by** a second model-made test of the core. One edge's death or stop made a result `forced`, with all viewers back. Six of 26 had renewed a token with a `jti` for the move, or only voted, under a room's token.
- **Fix for renewals:** an edge says which voters came by a resume. One that no edge knew before stands for one who is missed. Ranking by `sub` alone was rejected, since viewers may share it, and a cut-off audience would then pass for one voter.
- **Fix for room tokens:** no other edge would report them, so their silence proves nothing, and a minority of them gets only the 4.5 s after the loss, as HTTP voters do.
- **Test:** `tests/bugs/record/renewed-on-the-move.mjs` and `room-voters-moved.mjs`, `LostEdge.AMinorityThatNoOtherEdge*` and `LostEdge.ItsVotersAreAwaitedThoughOthers*`.
- **Cost:** such a minority that finds no other door for 4.5 s is left behind. A viewer who resumes after over a minute away, or renews while moving between two live edges, hides one who is missed. With over 64 voters the two counts are samples, so they can differ by chance.
- **Open:** if those who only vote are most of the battle's, the close still waits (`LostEdge.AMajorityThatHasMoved*`, expected to fail). By reading, so it does if they renew a `jti` token. A client that sent its last vote again on each new socket would cure the first, which was not built.

## When their edge lives

- **Found by** a model-made test of this release's fixes. A planned drain made about half of the closes `forced`, when viewers renewed a token with a `jti` to move.
- **Cause:** strangers stood only for a lost edge's voters. A live edge went on reporting the old ranks as silent, and they were half of the sample.
- **Fix:** the strangers who are left over stand for voters whose sockets have ended, and who were last heard before they came. Each such return keeps a wait going, as any other does.
- **Test:** `tests/bugs/record/renewed-beside-a-live-edge.mjs`.
- **Cost:** a stranger who is no renewal hides one such voter. One whose old socket still seems open is two voters yet.
