# Build and lint time

CI must fit 90 minutes on two cores, with two builds and clang-tidy on all code. The first full lint alone took 87
CPU-minutes, and one build about 35 (summed from ninja's logs on a busy machine).

## Building

| Option | Measured | Outcome |
|---|---|---|
| Precompiled headers | A stage file: 5.2 s to 4.5 s. An HTTP file: 4.6 s to 2.3 s | Dropped. I had guessed that parsing was the cost, but most of it is instantiating and optimising the same templates |
| The same with clang and sanitizers | 6.8 s to 5.6 s, against 9.0 s with g++ | Dropped: a second compiler for a third of the time |
| One batch for each folder | Everything in 9 CPU-minutes, and the program alone in under 4 | Kept, for new build folders |

Batches first failed on names that two files define in their anonymous namespaces. I renamed a dozen and made it a rule, and
three new clashes came within seven minutes. So CMake now reads each file's top-level names and keeps such files apart. A
file's name can still clash with a header that only its neighbour includes. That is a compile error, and a rename fixes it.

Lint stays file by file, so it also shows that each file compiles alone.

## Linting

The static analyzer was on by accident, as clang-tidy's default. Without it, version 16 still took 12 s on a file that parses
in 3 s, because it matches every check inside Boost and Abseil and then discards the findings. Version 22 skips system
headers and took 3.6 s. The whole tree takes 18 CPU-minutes. Eight checks that it adds or widens are off, as they object to
the project's style or to its seeded tests. So is the De Morgan rewrite, which lets NaN through a range check.

## A second look for one cause

At 0.9.0 a batched build took 30 CPU-minutes. A trace of one of the stage's batches, made with clang 22, found no single cause. Of 11.6 s,
6.5 went to headers, 1.5 to the templates that the code itself uses, and 3.2 to optimising. The largest items were reading Abseil's hash map
(1.9 s) and instantiating 21 of its B-trees (0.5 s). Our own encoding, which I had suspected, took about 0.2 s.

| Option, on another batch that takes 28.7 s | Time | Outcome |
|---|---|---|
| clang 22 | 22.3 s | Dropped: the tests would not check the compiler that users have |
| The same with sanitizers | 44 s, against 55 s | Dropped |
| Less garbage collection in g++ | 24.2 s | Dropped: it needs more memory for each job |
| No debug information | 23.3 s | Dropped: crashes and profiles need their lines |

Each was timed once, on a busy machine. Batches now have at most 16 files, since the simulator's tests took 82 s as one while other cores waited.

## The schedule's first run on 32 cores

It took 16 minutes in a fresh clone, against 32.5 for 0.8.0's seven phases. The builds ended after 3:51, the tests after 14:48, and the lint filled the rest. All used 341 core-minutes, of which the builds took 97 and the lint 63.
One sanitized test failed. UBSan opens a pipe for its first check of a type, and that test's part has no descriptor left by then. Refusing the call without an exception did not help, but an early first check did.

## Two gains that change no code

The run had grown to 18.5 to 21 minutes, of which the builds took 4.6 to 6. These are CPU seconds for one sanitized batch of the tally, in turn, on a busy machine.

| Option | Time | Memory | Outcome |
|---|---|---|---|
| As it was | 101 and 105 s | 2.0 GB | |
| Huge pages for `malloc` | 94 s, in one run | 2.0 GB | Kept for the builds of `scripts/test`. One run of clang-tidy gained nothing by it |
| The same, and no garbage collection below 768 MB | 89 and 86 s | 2.3 GB | Kept for the sanitized build, which ends last |

## clang for the sanitized build

CI had grown to 30 minutes, and about a third of its CPU time went to building and running sanitized code. Clang was dropped above because the tests would not check the users' compiler.
That holds for the plain build alone, which stays with g++. These are CPU minutes. Those for g++ are from `weights.tsv`, and those for clang from one run on a full machine, so they err high.

| Sanitized | g++ 12 | clang 22 |
|---|---|---|
| The build | 76 at 0.9.0, and more since | 54 |
| The simulator's 235 slowest tests | 71 | 41 |
| Its six long ones | 37 | 22 |
| The edge's 21 slowest | 14 | 2 |
| The log's, the stage's and the tally's 26 slowest | 8.5 | 5.2 |

A trial of two tests had promised more: 2 to 2.6 times for the seeds, where all give 1.7, and 8 times for a `Transit` test, which held.

What the change needed:

- **`-fsanitize=vptr`.** g++ counts it as `undefined`, and clang 22 does not. The same flags would have dropped a check unseen.
- **No check of frames after their return,** as with g++. With clang's default, 31 seeds had not ended after 130 s.
- **No pipe.** UBSan tests whether memory can be read by writing it to a pipe, and clang's aborts if `pipe` or `fcntl` fails. That ended every decoder in its sandbox, and a load part without descriptors.
  The first fix let the sandbox call `fcntl`, which left the second failure. Now the linker replaces that one function by a call of `madvise`. A wrong downcast and a wild vptr are still reported, also with no descriptor left.
- **Two changes to the code.** One method hid a virtual one. And clang also checks casts from `double`, which found an infinite time in a load run's notices.

No test depended on the order in which arguments are evaluated, and the tests' `--wrap` and `LD_PRELOAD` worked as they were.

## What else could go

| Option | Measured | Outcome |
|---|---|---|
| Batches that a base class had split. CMake took `StageTest` in `class A : public StageTest {` for the name defined | Four test programs had 47 batches, and have 15. Each reads the headers again, for about 10 s in each build | Kept |
| Huge pages for clang-tidy | 2 to 14% on three files, twice each | Kept. The one run above had shown nothing |
| mimalloc for clang-tidy | Within the noise | Dropped |
| The libraries' headers precompiled for clang-tidy | 8 to 16% on four files | Dropped: it would hide a missing include. I had guessed half. Parsing is 70% of the lint, but a trace again shows no single cause |
| mold or lld for the plain build | The largest test program links in 0.4 or 0.7 s, against 3 s | Dropped: a core-minute in all, and users link with the system's linker |
| Lint in batches | Not tried | It would no longer show that each file compiles alone |

In a full run the lint then took 80 CPU minutes for 830 files, and the sanitized build 47.
