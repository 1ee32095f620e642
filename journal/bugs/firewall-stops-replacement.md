# Behind the manual's firewall, dead members were never replaced

**Found by** a model-made test of the operator's tools.

**How it showed.** They had not moved after 200 s, and nothing said why.

**Cause.** Keepers judged a cell by other machines' admin ports.

**Fix.** They also ask each machine on port 6990 for what it has read of its own members. They log why a move is held, and `status` names members without a spare.

**Test.** `MachinesCalls.TellOfMembersWhoseAdminPortsAreClosed`. The case that showed it then had the move after 130 s.
