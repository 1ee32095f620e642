"""How much CPU time this machine needs for a fixed piece of work while all its cores are busy."""

import os
import subprocess

COMPILER = "g++ -std=c++20 -S -o /dev/null -x c++ -".split()
SOURCE = b'#include <regex>\nbool matches(const char* text) { return std::regex_match(text, std::regex("a+")); }\n'


def gauge_seconds(cores: int) -> float:
    """Two threads of one core slow each other down, so each core gets a compiler."""
    compilers = [subprocess.Popen(COMPILER, stdin=subprocess.PIPE) for _ in range(cores)]
    for compiler in compilers:
        compiler.stdin.write(SOURCE)
        compiler.stdin.close()
    usages = [os.wait4(compiler.pid, 0)[2] for compiler in compilers]
    return sum(usage.ru_utime + usage.ru_stime for usage in usages) / cores
