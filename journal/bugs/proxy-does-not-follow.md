# The chart's proxy failed at size, beside a frozen machine, and on IPv6

**Found by** a model-made check of what the product assumes of other programs.

**How it showed.** With over 650 edges it kept its old list in silence. It asked only the first address of its name. It did not listen on IPv6.

**Cause.** Its zones had 1 MB, a signal passed for a reload, and curl moves on only if it cannot connect.

**Fix.** Zones have 32 MB, and the list is tested before a reload. `follow-fleet` asks several machines at once and takes the highest edition. It goes back only on the word of a machine that has a writer.

**Test.** `operator/charts-proxy-follows-the-fleet.py`.
