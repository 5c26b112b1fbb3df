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


def descendants(pid):
    children = collections.defaultdict(list)
    for line in subprocess.check_output(["ps", "-eo", "ppid=,pid="], text=True).splitlines():
        parent, child = map(int, line.split())
        children[parent].append(child)
    found = list(children[pid])
    for child in found:
        found += children[child]
    return found


def roles(root):
    for pid in descendants(root):
        words = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if words[0].endswith("java"):
            yield from ((pid, role) for role in ("node", "store", "ship") if role in words)


def seconds_by_thread(pid):
    seconds = collections.Counter()
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"[-#0-9]*\n", "", (task / "comm").read_text())
            seconds[name] += int((task / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            continue  # The thread has ended.
    return seconds


def main():
    wait, window = map(float, sys.argv[1:3])
    command = subprocess.Popen(sys.argv[3:])
    time.sleep(wait)
    processes = dict(roles(command.pid))
    before = {pid: seconds_by_thread(pid) for pid in processes}
    time.sleep(window)
    used = {pid: seconds_by_thread(pid) - before[pid] for pid in processes}
    command.wait()
    totals = collections.Counter()
    for pid, role in processes.items():
        if role == "ship":
            totals["shippers"] += used[pid].total() / window
        else:
            links, disk = (used[pid][name] / window for name in ("store", "cutwatch-store"))
            totals["stores"] += links + disk
            print(f"store: links {links:.3f}, disk {disk:.3f}; its process {used[pid].total() / window:.3f}")
    print(f"stores {totals['stores']:.3f} + shippers {totals['shippers']:.3f} = {totals.total():.3f} cores")
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
