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
