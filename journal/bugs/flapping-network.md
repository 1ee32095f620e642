# A flapping network fails its scenario (partly open)

- **Found by** a model-made scenario, `tests/bugs/timing/flapping-network.toml`.
- **Showed:** viewers were live 0.42 s too late, and the packets settled at 1.45 times their level, where 1.3 is allowed.
- **The way back** was within its limit in the one run since [the waits follow a lag](lag-leaves-viewers-dark.md). That run had shared cores and a late generator, and one close was 0.5 s too late.
- **The packets do settle.** The last lag begins at 68 s, so the 5 s before it hold a blackout of 2.6 s. The ratio was 1.43:

| Seconds | Thousands of packets in each |
|---|---|
| 48 to 52, calm | 42, 41, 42, 41, 42 |
| 63 to 67, taken as the level | 59, 37, 8, 6, 31 |
| 81 to 85, judged | 41, 41, 41, 40, 40 |

To pass, the fleet would have to send a tenth less than when it is calm. The check follows its definition and was left as it is, so `timing/flapping-network.py` is still expected to fail.
