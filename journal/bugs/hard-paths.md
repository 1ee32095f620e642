# Paths on which the timed promises break (open)

- **Found by** model-made tests in `tests/sim/hard_paths_test.cpp`. [The known issues](../../docs/known-issues.md#viewers-on-difficult-networks) name those that still fail.
- **No reports behind a proxy:** after hiccups of 450 ms, 1,186 bytes came in 0.147 s, where 1,139 are allowed. The same path keeps the cap with reports, or without the proxy. The proxy acknowledges every byte at once, so nothing tells the edge of the hiccup.
- **A thin rung with 1 s segments:** the cap leaves 2.6% of 10 kbit/s for small messages. That is 32 bytes, or seven answers, a second.
- **A delay that falls by d at once** brings two segments of period P, each 0.95 R P, to P - d apart. The cap needs 1.1 (P - d + 0.25 s) >= 0.95 P, so d can be 0.32 s at most with 500 ms segments. The edge learns of the fall only afterwards.
- **A round trip of 600 ms,** with 1 s segments on the top rung and a link of 1.5 times its bitrate: a picture's way takes 0.9 s, so taps are refused and pictures grow too old. The simulator has no slow start for viewers, which breaks shorter segments too.
- **A rung below 10 kbit/s** leaves still less. At 3 kbit/s with 1 s segments, two votes a second and a tap every 2 s made answers wait 16 s. Taps alone, and an interruption of 55 s, broke nothing on the lowest rungs that are accepted.
- **A burst of losses** that holds a tap's picture up for 0.53 s, as seen in `rough-phones.toml`, shows it later than the 1.38 s allowed. Jitter, handovers and dips to a fifth broke no promise in the simulator, with or without a proxy.
