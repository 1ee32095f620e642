# A reused tag got the answer of its last vote

- **Found by** a model-made reading of the code.
- **Showed:** in a test of the front door, a tag's second vote was followed by the first vote's verdict.
- **Cause:** a client may have that verdict from another edge and use the tag again, while this edge still owes it.
- **Fix:** a socket remembers which vote each open tag stands for, and drops answers of any other.
- **Test:** `OpenSockets.AReusedTagGetsNoAnswerOfItsLastVote`.
- **Cost:** one entry for each open vote.
