# A VM that is reverted with its memory voted with an old log

**Fixed for reverts of over 1 s.** The rest is a known issue. The last section has the present rule.

- **Found by** a model-made review of the log's membership rules, by reading.
- **Showed:** in the simulator, a member confirms an entry, goes back to before it, and elects a third that lacks it once the leader has died.
- **Cause:** a restart is known by a new nonce, and a reverted process keeps its own. Only a leader noticed, and only by an answer that went back.
- **Fix:** pulses are numbered. Any member that gets an earlier number under the same nonce ignores the sender and tells it so. That one takes a new nonce, as after a restart.
  Entries are taken only after a pulse of the same session, so a reverted leader cannot write first.
- **A failed attempt:** dropping entries that came before the first pulse stalled followers for good in all four random suites, as the leader had stopped probing. The sender now sends its pulse first.
- **Narrowed later:** the argument below overlooked a third member that hears the leader but lags, and does not hear the VM. It knows of a commit that neither has. Votes now carry that index, and a log that ends before it wins no majority.
  `Reverted.AMemberThatHasOnlyHeardOfTheCommitElectsNobodyWithIt` shows it.
- **Rejected:** giving up the seat after every long pause. A pause beside a dead member would then be a wait with no end, and a revert need not show on any clock.
- **What the log cannot see:** nobody who has heard the VM or the leader since its snapshot is left, as when the third member was cut off for all that time. The two then hold just the bytes that they would hold had the VM
  been paused and the entry never committed, and there the promises demand that they elect. No rule in the log can tell these apart. It takes evidence from outside the VM, such as a hypervisor's generation ID.
  The same goes for a clone at its original's address whose original nobody has heard since.
- **Tests:** `Reverted.AMemberThatHasHeardItSinceTakesItsVoteAway` fails without the fix. It models the revert, and no real VM was used.
- **Cost:** about 4 bytes a pulse. After a link's reset, entries wait for the next pulse, up to 60 ms.

## The proof

Take members A, B and C, with C cut off from a moment T on. In one history B is paused at T, A dies, and B wakes. B and C are a majority with sound disks, and must elect.
In the other, B's VM is saved at T, A and B commit a vote, A dies, the voter leaves and B is reverted. B and C hold the same bytes and get the same messages in both, so they act alike and lose the vote.
B's clock jumps in both. The battle's other cell knows of the vote, but on three machines its members share these fates.
`Reverted.APausedMemberElectsWithOneThatWasCutOff` plays the first history.

## The hypervisor's word

With `[vm] generation_file`, a member reads the generation ID, and takes a new nonce when that has changed. The ID goes into the nonce, since its random numbers have gone back too. It also forgets the seats that it holds for others.

| When to read it | |
|---|---|
| Before each ballot, as first planned | A reverted leader needs none: it can commit another entry in the place of a lost one, with the member that was cut off |
| At each tick, or each new session | A revert within 1.5 s may keep the session, and a commit takes less than a tick |
| At the start of each turn of work, before anything is sent or applied | Chosen. It is one `pread` of 64 bytes |

| Where to read it | |
|---|---|
| Debian 12's kernel log, which has a line for each change | The service may not read it, and the line comes some time after the VM runs again |
| `vmclock` | It needs a far newer kernel |
| A file that the operator names | Chosen, and unset by default. By QEMU's source, its `etc/vmgenid_guid` has the ID at byte 40 |

No hypervisor was at hand, so neither that path nor the cost of reading it was tried. The generation belongs to `Disk` and not to `World`, since only the log asks for it.
`Reverted.ItsHypervisorTellsItIfNobodyWhoHasHeardItSinceIsLeft` was seen to fail without the check.

## On by default

A model-made review of the defaults noted that the guard was off, and that 0.9.0 had made an assumption of the bug. Members now read QEMU's file whenever they can, and the package's service makes it readable.
`tests/bugs/storage/vm-guard-is-off.py` was seen to fail before. An ordinary file stands in for QEMU's there, so the real file and the cost of reading it are still untried.

## Time that is missing

A model-made test in QEMU 7.2 showed that `loadvm` keeps the generation ID, and Linux shows no other hypervisor's in a file. So the guard was off nearly everywhere.
The proof holds only if the paused twin must elect. It need not: a cell of three already waits when one member is dead and another crashes. So a suspension now counts as that crash (`src/runtime/log/absence.h`).

Each pulse says for how long its sender's machine has run. If over 1 s is missing by the receiver's clock, the sender takes a new nonce.

| Question | Tried or weighed | Chosen |
|---|---|---|
| What if the hypervisor moves the clock on? | Counting every stall of the event loop. That failed `VotingClock.ShowsViewersAnOutage*`, in which a leader dies as another member is stopped. Stalls are likeliest just after a death, so that would be a common outage. Excusing stalls beside a member that was dead already did not help there, and left a hole | A thread that only sleeps. A busy loop does not delay it, and the kernel tells it of a stop. Any other lateness is the machine's |
| How does that thread know of a stop? | By `EINTR` alone. It misses a stop that comes while the thread waits for a core: 4 of 560 in a small model. In a model-made test, members at nice 10 beside 12 busy loops lost their seats in 3 of 102 stops, and two cells with a dead member then waited. Counting its voluntary switches missed none, but by reasoning a guest's page faults after a revert would pass for a stop | SIGCONT is blocked and so stays pending, wherever the stop came. A frozen cgroup sends none, and still rests on `EINTR` |
| A pulse that was held up looks the same | Dropping such pulses and the entries behind them, which had stalled followers before | They wait in order, until a timely pulse comes or the sender has answered a later one. The round trip is taken off |
| Need a member that still hears the leader care? | Only checking without a leader. By reasoning, the last entry can be committed and unknown to it | Every member checks. In a healthy cell the price is one entry |
| May the cell go on beside a long dead member? | Making that member's seat vacant, so that no majority can hide from the observer. It would cost a wait when that member returns just as another fails. Not built | The cell waits |

`RevertedUnseen.*` play both kinds of clock. `ItLosesNothing` is the former known bug with 1.2 s of forgotten time in place of 40 ms.

It was also played once in QEMU 7.2 without KVM, with one member of three in the VM and no generation ID. `stop` and `cont`, a frozen QEMU process and `loadvm` each cost it its seat.
Before the last, it had confirmed a gift with the leader while the third was stopped. The leader was killed, the cell waited for it, and the final had the gift.

**What remains.** The proof still holds where no clock shows the gap: the VM is back within 1 s and a round trip of its snapshot, or the observer's own clock has stood still too, or it has never heard that process.
`Reverted.ItLosesNothingThoughItIsOverWithinASecond` is expected to fail.

## Two further rules that were weighed for 0.12.0

| Rule | Verdict |
|---|---|
| A voter without a leader takes a process that it has never heard for absent | Built, and the log's 191 tests passed. It was undone, by reasoning: a member that is cut off during a rolling restart would unseat all the others on its return, as in [this bug](restarted-member-unseats-the-others.md). It also leaves the hole open for an observer that has itself restarted cleanly, which has heard nobody and must still elect |
| Commit without the third member only 1 s after logging it as away | Not built. It would stop every cut and vote for 1 s whenever a follower dies, to catch a VM that is restored within 1 s of its snapshot |
