# A machine that loses many packets keeps its work

**Still open,** with no attempt at a fix.

- **Found by** a model-made review, and measured with `peak.toml` at 0.0002. One node of each role lost packets to and from all the others.
- **Showed:** at 5% and 20%, every promise held, within the limits for faults. At 45%, votes and the bar were still right, but the stall share was 0.059, 16 of 587 taps were refused and the final took 7.4 s.
- **Cause:** not traced. A lossy edge, mixer or stage member alone cost no picture at 35 to 55%, and neither did the whole machine at 55% or 100%. So the harm probably comes while its nodes reach each other well, and the others just often enough to keep their work.
- **Untried:** a machine whose links to most peers lose packets could drain itself. It must not do so when the whole network is lossy.
- **Test:** `tests/bugs/clients/lossy-machine-keeps-its-work.mjs` is expected to fail. It showed in two runs of four.
