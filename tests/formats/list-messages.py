#!/usr/bin/env python3
"""usage: list-messages.py SRC OUTPUT
Writes the C++ that names every message between nodes, so that a format's description can miss none."""
import re
import sys
from pathlib import Path

MESSAGE = re.compile(
    r"^struct (\w+) \{\n(?:  .*\n)*?  static constexpr uint16_t kType = \d(?:.*\n)*?\};|^using (\w+) =\s+\S*Batch<\d",
    re.M,
)

source, output = map(Path, sys.argv[1:])
texts, names = ['#include "formats/shape.h"'], []
for path in sorted([*source.rglob("*.h"), *source.rglob("*.cpp")]):
    text = path.read_text()
    if not (found := list(MESSAGE.finditer(text))):
        continue
    space = re.search(r"^namespace (\S+) \{", text, re.M)[1]
    if path.suffix == ".h":
        texts.append(f'#include "{path.relative_to(source)}"')
    else:
        texts.append(text[: found[-1].end()].replace("namespace {", f"namespace in_{path.stem} {{") + "}}")
        space += f"::in_{path.stem}"
    names += [f"{space}::{each[1] or each[2]}" for each in found]
texts.append(
    f"std::string duelcast::describe_messages(Format format) {{ return message_shapes<{', '.join(names)}>(format); }}\n"
)
output.write_text("\n".join(texts))
