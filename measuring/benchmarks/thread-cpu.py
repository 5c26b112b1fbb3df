#!/usr/bin/env python3
"""Usage: thread-cpu.py PID SECONDS

Prints, on one line, the thousandths of a core that each kind of thread of a process takes.
"""

import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path


def nanos_by_thread(pid: str) -> Counter[tuple[str, str]]:
    nanos: Counter[tuple[str, str]] = Counter()
    for task in Path("/proc", pid, "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            kind = re.sub(r"[-# ]*\d+$", "", (task / "comm").read_text().strip())
            nanos[kind, task.name] = int((task / "schedstat").read_text().split()[0])
    return nanos


def main(pid: str, seconds: float) -> None:
    before = nanos_by_thread(pid)
    time.sleep(seconds)
    by_kind: Counter[str] = Counter()
    for (kind, _), nanos in (nanos_by_thread(pid) - before).items():
        by_kind[kind] += nanos
    rows = [("all", by_kind.total()), *by_kind.most_common(10)]
    print(", ".join(f"{kind} {nanos / seconds / 1e6:.1f}" for kind, nanos in rows))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(sys.argv[1], float(sys.argv[2]))
