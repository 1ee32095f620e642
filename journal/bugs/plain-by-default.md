# A new fleet beyond loopback sent keys and tokens in the clear

**Found by** a model-made review.

**How it showed.** `duelcast fleet` wrote no TLS, and said nothing.

**Cause.** TLS was an addition that the manual suggested.

**Fix.** A new file beyond loopback names five certificate files, unless `--plain` is given. Generating certificates was dropped: no browser would trust them, and the authority's key would need a home.

**Test.** `FleetCommand.ANewFleetBeyondLoopbackAsksForTlsUnlessItIsPlain`.

**Cost.** A script that plans such a fleet needs `--plain` or certificates. Two benches got the flag.
