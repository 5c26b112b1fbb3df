#!/usr/bin/env python3
"""Runs a command, and prints the cores that its stores' and shippers' threads took in a window.

Usage: threads.py WAIT_SECONDS WINDOW_SECONDS COMMAND...   (Linux only)
"""

import collections
import pathlib
import re
import subprocess
import sys
import time
from collections.abc import Iterator


def descendants(pid: int) -> list[int]:
    children = collections.defaultdict(list)
    for line in subprocess.check_output(["ps", "-eo", "ppid=,pid="], text=True).splitlines():
        parent, child = map(int, line.split())
        children[parent].append(child)
    found = list(children[pid])
    for child in found:
        found += children[child]
    return found


def roles(root: int) -> Iterator[tuple[int, str]]:
    for pid in descendants(root):
        words = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if words[0].endswith("java"):
            yield from ((pid, role) for role in ("node", "store", "ship") if role in words)


def nanos_by_thread(pid: int) -> collections.Counter[str]:
    nanos: collections.Counter[str] = collections.Counter()
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"[-#0-9]*\n", "", (task / "comm").read_text())
            nanos[name] += int((task / "schedstat").read_text().split()[0])
        except OSError:
            continue  # The thread has ended.
    return nanos


def main() -> int:
    wait, window = map(float, sys.argv[1:3])
    command = subprocess.Popen(sys.argv[3:])
    time.sleep(wait)
    processes = dict(roles(command.pid))
    before = {pid: nanos_by_thread(pid) for pid in processes}
    time.sleep(window)
    used = {pid: nanos_by_thread(pid) - before[pid] for pid in processes}
    command.wait()
    window *= 1e9
    totals = {"stores": 0.0, "shippers": 0.0}
    for pid, role in processes.items():
        if role == "ship":
            totals["shippers"] += used[pid].total() / window
        else:
            links, disk = (used[pid][name] / window for name in ("store", "cutwatch-store"))
            totals["stores"] += links + disk
            print(f"store: links {links:.3f}, disk {disk:.3f}; its process {used[pid].total() / window:.3f}")
    print(f"stores {totals['stores']:.3f} + shippers {totals['shippers']:.3f} = {sum(totals.values()):.3f} cores")
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
