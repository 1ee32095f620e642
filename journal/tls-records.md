# A segment's way out: TLS records and the heap

## The problem

A TLS segment of 62.5 KB took about 60 µs of an edge on loopback, where encrypting it once into memory takes 5.5. OpenSSL 3.0 has no code for the wide AES instructions, each record was copied twice, and a connection kept 17 KB.
Each edge also drew its own keys for session tickets, and drew them again at each edit of the fleet file, so a dead machine's viewers all needed full handshakes.

`bench/run roofline` was built first. All figures here are of four cores of a busy VM, with 500 ms segments. Equal runs differ by up to 30%, so only ratios of neighbouring windows say much.

## The options

A throwaway study had compared these.

| Option | Result |
|---|---|
| OpenSSL 3.6 in place of Debian's | 1.3 times as fast, for 26 KB a viewer |
| The kernel's TLS | Not tried: this kernel lacks it |
| io_uring, zero-copy sends | Nothing, and 5 to 10 µs |
| **Own records on Intel's AES-GCM, after OpenSSL's handshake** | 1.7 times as fast, for 2.4 KB |

The prototype took any alert for an orderly close, answered each request for a key update at once, and knew no handshake message that spans records. It also ignored a client's wish for short fragments, which now stays with OpenSSL, like TLS 1.2 and ChaCha.
The load generator stays with OpenSSL too, so that every run with TLS checks the records against another implementation. The fuzzer gives the same records to both. It found nothing in 30,000 scripts under ASan and UBSan.

Tickets of TLS 1.3 are sealed with a key from the node secret. A resumed session still exchanges fresh keys, so that secret opens no recorded traffic. That is not so in TLS 1.2, whose tickets keep a key of the process.
`duelcast fleet` still plans for full handshakes, since browsers resume only under the same name.

## What each change gained by itself

Each figure is one run, unless it has several.

| Change | Measure | Before | After |
|---|---|---|---|
| Own records | µs for a TLS segment on loopback | 60 | 44 |
| | Viewers a core on the TLS peak. The release's earlier changes are in this too | 1,280 | 1,644 |
| Loading readers and voters ahead of the walks over them | Their share of an edge's profile, with 10,000 thin viewers | 2.9% | 0.5% |
| Keeping freed memory for 10 s | Viewers a core on the TLS peak | 1,704 | 1,948 |
| Huge pages | The same | 1,948 | 2,080 |
| | `over_probe_thin` | 1.40 | 1.16 |

The TLS peak is `peak.toml` at 0.0003, with full media and cells of five. Every run of it failed, also those of 0.8.0: where we looked, about 30 bridges were sent without a fault. The cause was in the generator: see the review.
Huge pages cost each node 5 to 25 MB, and its heap no longer shrinks. They also make `bytes_per_viewer_tls` move in steps of 1 KB.

## Where it stands

| Measure | Before | Now | Aim |
|---|---|---|---|
| `over_probe_thin` | 1.28, 1.36 | 1.19, 1.13, 1.24 | 1.2 |
| `over_probe_tls` | 2.2 in the study | 1.19, 1.30, 1.22 | 1.35 |
| `over_probe_tls_phone` | 2.17, against a probe with OpenSSL's records | 1.11, 1.19, 1.17 | 1.5 |
| `nginx_cpu_ratio_tls` | 2.0 | 3.23, 3.18, 3.24 | 3.0 |
| `bytes_per_viewer_tls` | 17.4 KB | 3.3, 3.3, 4.3 KB | 3.5 KB |
| Viewers a core on the TLS peak | 1,280, 1,279, 1,315 | 1,878, 1,638, 1,759 | 1.35 times |
| Viewers a core on thin `peak.toml` at 0.003 | 12,039, 11,784 | 11,764, and 11,677 under the profiler | 1.15 times |

Own records alone did nothing for `over_probe_tls_phone`, which stayed at 2.25: the cost was in BBR's 22 timed bursts. It fell once only troubled connections were paced.

**The thin peak missed its aim.** Before these changes it stood at 11,231 and 11,608 under the profiler, so they won back about what the release's features had cost. All three runs under the profiler refused taps in the finale, when the four cores were full.
Edges have half of the CPU, and mixers a third, most of it the scenario's fixed price. Three quarters of an edge's time are the kernel's: 56% of the whole in sends, which on loopback include the viewer's TCP, and 10% in `TCP_INFO`.
No function of our own has over 1.6%. An edge with no cost of its own would give 1.15 times.

A TLS segment takes 34 to 40 µs, and the probe's 28 to 32. So it is still six times the cipher's cost, and the rest is the kernel's copy, its pages and the viewer's TCP.

## Admission sees interrupts late

With 500 phones under BBR, the edge's core was 33% busy and `loop_busy_share` read 8%. A loop sees only the interrupts that fall into its own turns. If it works for a share p, and interrupts take i, it reads p / (1 - i).
That reaches 1 just as the core fills, so admission does stop in time. But by computation it then has a tenth of the core to spare, where it counts on a third. This was left as it is: with a real card those interrupts come on the cores
of its queues, and the kernel does not say whose they are.

## What went wrong on the way

- We expected copies on the links to be next, as `memmove` had 10% of the TLS peak. Over a third of that was page faults: the allocator gave memory back between two cuts.
- The benchmarks' viewers took the roster's pings for messages, and a run failed when one began like a segment. They now answer them.

## A review

A model that wrote none of this read it against sections 4.6, 5, 6 and 7 of RFC 8446. It ran nothing. Another such model made the runs below.

It found no hole. Each new secret resets its count of records, and the server's ticket is counted before the handover. A record is sealed once, and what the socket does not take is kept as ciphertext, so no nonce is used twice.
Padding, sizes, alerts, split handshake messages and key updates follow the RFC. It left four weaknesses, which are [mended](#the-four-weaknesses) now:

- Ticket keys do not change with time. TLS 1.3's last as long as the node secret. TLS 1.2's last as long as the process, whose memory therefore opens all its recorded TLS 1.2 sessions that had tickets.
- Each resumption earns a new ticket, without the limit on the total that 4.6.1 recommends.
- A thread's last AES tables are not wiped when their connection ends. A TLS 1.3 session that stays with OpenSSL keeps its first traffic secrets until it ends, also after key updates.
- Nothing limits a peer's key updates, which cost three HMACs for 27 bytes, or its empty records.

It also found a flaw in the generator that may explain the TLS peak's bridges. A slow viewer reads once every 40 ms, and with TLS a read stops at the end of a record. So it loses the rest of that turn's bytes, and nearly a whole turn
for a small message, while the check believes that it has its full speed. The peak has about 24 slow viewers at 0.0003.

### The review's runs

**The guess was right.** A slow viewer now reads until its turn's bytes are used. In a new test, one with a quarter of its speed to spare fell 9 segments behind in 32 before the fix, and keeps within 3 after it.

| The TLS peak, one run each | `gapless` broken | Excused for the viewer's own link | Taps on bad links |
|---|---|---|---|
| Before | 31 | 175 | 53 |
| After, which passed | 0 | 49 | 19, of which one was refused |

An earlier run of the old code shared its four cores with a compiler and other clusters. Its generator was 9 s late and it broke `gapless` 9,338 times, so it says nothing. The run after the fix had to seat its viewers twice, for the same reason.

`policed-phones.toml --tls` passed its one run: a tap's p99 was 0.78 s, the stall share 0.04%, and no bridge was sent.

A real edge gave the same answer to curl, with TLS 1.2 and each of TLS 1.3's three ciphers, and to Node. It also answered `openssl s_client` after both kinds of key update, with padding and with short fragments.
That answer was a short 404, and all these clients use OpenSSL. No browser was tried. Then Python spoiled its own records after a good handshake:

| What it sent | The edge's answer |
|---|---|
| Good records, a byte at a time | The usual one |
| A record cut short, then the stream's end | `close_notify` |
| A wrong tag or version, a repeated record, two swapped, or one of 0 or 3 bytes | `bad_record_mac` |
| A length of 65,535 | `record_overflow` |
| A plain alert, a late ChangeCipherSpec, an unknown type, or noise | `unexpected_message` |

No spoiled request got an HTTP answer. The edge stayed ready, logged nothing and served the next client.

## The four weaknesses

| Weakness | Now | Also considered |
|---|---|---|
| Ticket keys never changed | Each hour has its own, and a ticket's name says which. Those of TLS 1.3 come from the node secret and the hour. Those of TLS 1.2 are random, and a timer wipes them after three hours | Random keys that the fleet agrees on. They would outlive a leak of the secret, but whoever has that can change any battle anyway. No tickets for TLS 1.2, which takes resumption from the slowest phones |
| Renewals had no end | A ticket carries the time of its full handshake, and is refused a day later | |
| Spent keys stayed in memory | A key wipes its thread's tables when it ends or is updated. A session that stays with OpenSSL drops our copy of its secrets | |
| Records without data were free | 32 in a row, and one more for each 256 bytes of data | A limit only on those in a row, which one byte of data between two updates gets round |

OpenSSL 3.0 does not limit key updates either, so a client that chose ChaCha would have kept that way open. Its sessions draw on the same allowance.
The five new tests failed when the checks were taken out again. The test of wiping searches the thread's own storage for the key.
