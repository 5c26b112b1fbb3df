"""What each class took when it was last recorded. Costs order and size the jobs, and decide no verdict."""

from dataclasses import dataclass

from .plans import RUNNER

FILE = RUNNER / "costs.tsv"


@dataclass(frozen=True)
class Cost:
    seconds: float
    busy_cores: float


# A new class may start a cluster, so it starts early, with room for one.
UNKNOWN = Cost(60, 1)


def load() -> dict[str, Cost]:
    rows = (line.split("\t") for line in FILE.read_text().splitlines())
    return {name: Cost(float(seconds), float(busy)) for name, seconds, busy in rows}


def format_all(costs: dict[str, Cost]) -> str:
    return "".join(f"{name}\t{cost.seconds:.1f}\t{cost.busy_cores:.1f}\n" for name, cost in sorted(costs.items()))
