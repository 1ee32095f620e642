# A name with IPv6 addresses too kept machines out of an IPv4 fleet

**Found by** a model-made check of what the product assumes of other programs.

**How it showed.** A new machine took its IPv6 address and exited with 2.

**Cause.** It chose before it knew the fleet's kind of address.

**Fix.** It chooses again once it has an edition. The first try also bound the calls that fetch the edition, and so never got one.

**Test.** `Whereabouts.ANewMachineTakesAnAddressOfTheFleetsKind`.
