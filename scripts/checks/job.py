"""One build, test or check, and what it needs of the machine."""

import enum
from dataclasses import dataclass, field
from typing import Callable, Iterable


class Kind(enum.Enum):
    BUILD = enum.auto()
    # Goes by the real clock, so it can fail if it has to wait for a core or the disk.
    TIMED = enum.auto()
    # Timed, with a thread that needs most of a core, such as one that plays a crowd. It shares its cores with nothing.
    SOLITARY = enum.auto()
    UNTIMED = enum.auto()


@dataclass(eq=False)
class Job:
    # STEP:WHAT, by which `scripts/test` runs it alone.
    name: str
    kind: Kind
    command: list[str]
    # Both are guesses until weights.tsv has the job.
    seconds: float
    cores: float = 1
    folder: str = "."
    environment: dict[str, str] = field(default_factory=dict)
    # An untimed job's waits for a core do not count.
    limit_s: float = 1200
    # Gives the jobs that can run once this one has ended.
    then: Callable[[], Iterable["Job"]] = tuple

    @property
    def step(self) -> str:
        return self.name.partition(":")[0]
