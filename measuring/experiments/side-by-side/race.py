#!/usr/bin/env python3
"""Runs copies of the standard load's service at the same time, each with its own probe or none.

usage: race.py SCALE SECONDS,SECONDS,... NAME=none|PROBE_CLASS_PATH ...

For each window between two of the given times, it prints the first copy's CPU and each other's
difference from it, in cores at scale 1, with the compilers' part in brackets. Whatever else the
machine does falls on all copies alike, so equal ones differ by about 0.1 core at most.
Build with ./cutwatch first. No node runs: a loop reads and releases the spools every 10 ms.
"""

import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIBRARIES = HERE.parents[2] / "target/launcher/latest/lib"
LOAD = next(LIBRARIES.glob("cutwatch-load-*.jar"))
PROBE = next(LIBRARIES.glob("cutwatch-probe-*.jar"))

# As in the load module's Jvm.
FLAGS = """-Xms16m -Xmx384m -XX:MaxNewSize=4m -XX:+UseSerialGC -XX:TieredStopAtLevel=1
-XX:CICompilerCount=1 -XX:Tier0InvokeNotifyFreqLog=4 -XX:Tier3InvocationThreshold=30
-XX:Tier3MinInvocationThreshold=20 -XX:Tier3CompileThreshold=500 -XX:-UsePerfData
-XX:+UseTransparentHugePages -XX:+DisplayVMOutputToStderr -Xlog:disable""".split()

Worker = subprocess.Popen[str]


def tell(worker: Worker, order: str) -> None:
    print(order, file=worker.stdin, flush=True)


def answers(workers: list[Worker]) -> list[str]:
    return [worker.stdout.readline().strip() for worker in workers if worker.stdout]


def ask(workers: list[Worker], order: str) -> list[str]:
    for worker in workers:
        tell(worker, order)
    return answers(workers)


def start_worker(process: int, scale: float, run: str, probe: str, spool: str) -> Worker:
    workload = f"{scale} {1.5e6 * scale} 1 STANDARD STANDARD 60000 8000 600000 10 14 SOCKETS false".split()
    class_path = f"{LOAD}:{PROBE if probe == 'none' else probe}"
    worker = subprocess.Popen(
        ["java", *FLAGS, "-cp", class_path, "io.cutwatch.load.worker.Worker", *workload],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=dict(os.environ, CUTWATCH_RUN=run, CUTWATCH_SPOOL=spool),
    )
    tell(worker, f"listen 127.0.0.1 {probe != 'none'} {process}")
    return worker


def cpu_seconds(workers: list[Worker]) -> dict[str, float]:
    spent = {"all": 0.0, "compiler": 0.0}
    for worker in workers:
        for thread in Path(f"/proc/{worker.pid}/task").iterdir():
            seconds = int((thread / "schedstat").read_text().split()[0]) / 1e9
            spent["all"] += seconds
            if "Compiler" in (thread / "comm").read_text():
                spent["compiler"] += seconds
    return spent


def measure(copies: dict[str, list[Worker]], scale: float, begin: float, times: list[float]) -> None:
    before: dict[str, tuple[float, dict[str, float]]] = {}
    for second in times:
        time.sleep(max(0, begin + second - time.time()))
        now = {name: (time.time(), cpu_seconds(workers)) for name, workers in copies.items()}
        if before:
            cells, first = [], None
            for name, (at, spent) in now.items():
                divisor = (at - before[name][0]) * scale
                cores = {part: (cpu - before[name][1][part]) / divisor for part, cpu in spent.items()}
                cells.append(f"{name} {cores['all'] - (first or 0):+.2f} ({cores['compiler']:.2f})")
                first = first or cores["all"]
            print(f"to {second:.0f} s:", " | ".join(cells), flush=True)
        before = now


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    scale, times = float(sys.argv[1]), [float(time) for time in sys.argv[2].split(",")]
    probes = dict(argument.split("=", 1) for argument in sys.argv[3:])
    copies: dict[str, list[Worker]] = {name: [] for name in probes}
    drains: list[Worker] = []
    with tempfile.TemporaryDirectory() as spool:
        try:
            for process in range(round(600 * scale)):
                for name in random.sample(list(probes), len(probes)):
                    copies[name].append(start_worker(process, scale, name, probes[name], spool))
            for workers in copies.values():
                peers = (f"{at} 127.0.0.1 {port}" for at, port in enumerate(answers(workers)))
                ask(workers, "connect " + " ".join(peers))
            if runs := [name for name, probe in probes.items() if probe != "none"]:
                drain = ["java", "-cp", str(PROBE), str(HERE / "Drain.java"), spool, *runs]
                drains.append(subprocess.Popen(drain, text=True))
            begin = time.time() + 1
            for workers in copies.values():
                ask(workers, f"begin {int(begin * 1e6)}")
            measure(copies, scale, begin, times)
        finally:
            children = sum(copies.values(), drains)
            for child in children:
                child.kill()
            for child in children:
                child.wait()


if __name__ == "__main__":
    main()
