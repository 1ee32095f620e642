# `duelcast fleet` took padded addresses for octal, and numbers for machines

- **Found by** a model-made test of the operator's tools.
- **Showed:** 192.168.001.010 became 192.168.1.8, and a column of cores put nodes on 0.0.0.8. The command exited 0.
- **Cause:** the resolver takes the old forms of `inet_aton`.
- **Fix:** a word that only those forms make an address is refused.
- **Test:** two refusals in `tests/server/fleet_command_test.cpp`.
- **Cost:** none.
