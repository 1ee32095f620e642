# A machine whose private interface came up late kept its outer address

**Found by** a model-made test of the operator's tools.

**How it showed.** After a loss of power it started no node. Alone, it was moved to an address that no node reached.

**Cause.** It chose its address once, and its calls left from any.

**Fix.** Until it is listed it chooses again in each period, and starts over if the choice differs. Its calls leave from that address, and it asks to move only with word of a writer, so the address is one at which a call has got through.

**Test.** `operator/joinable-machines-restart.py`.
