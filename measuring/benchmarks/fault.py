#!/usr/bin/env python3
"""Plays the standard load on a cluster of its own, inflicts one fault, and prints what it cost the detections.

A run is level once no detection is over a second late. Options that are not listed here go to `soak`.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

ROOT = Path(__file__).resolve().parents[2]
ON_TIME_SECONDS = 1.0
CALM_SECONDS = 10


class Rig:
    """The nodes and the load, each a child of this process."""

    def __init__(self, work: Path, launcher: str, port: int) -> None:
        self.work = work
        self.launcher = launcher
        self.port = port
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.soak: subprocess.Popen[bytes] | None = None
        self.series = work / "series.csv"
        self.zones = 0
        self.neighbours: list[subprocess.Popen[bytes]] = []

    def address(self, number: int) -> str:
        return f"127.0.0.1:{self.port + 3 * number}"

    def found(self, count: int) -> None:
        founders = [self.address(number) for number in range(count)]
        for number, node in enumerate(founders):
            zone = [f"--zone=zone-{number % self.zones}"] if self.zones else []
            self.start(node, "--init", "--peers=" + ",".join(founders), *zone)
        while not subprocess.run(self.command("status", "--json"), capture_output=True).stdout:
            for node in founders:
                if self.nodes[node].poll() is not None:
                    sys.exit(self.file(node, ".log").read_text())

    def start(self, node: str, *options: str) -> None:
        environment = dict(os.environ)
        if (self.work / "slow-syncs.so").exists():
            environment.update(LD_PRELOAD=str(self.work / "slow-syncs.so"), SLOW_SYNCS=str(self.file(node, ".slow")))
        command = [self.launcher, "node", f"--dir={self.file(node, '')}", f"--listen={node}", *options]
        with self.file(node, ".log").open("ab") as log:
            self.nodes[node] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def file(self, node: str, suffix: str) -> Path:
        return self.work / f"node-{node.split(':')[1]}{suffix}"

    def kill(self, nodes: Iterable[str]) -> None:
        victims = [self.nodes.pop(node) for node in list(nodes)]
        for victim in victims:
            victim.kill()
        for victim in victims:
            victim.wait()

    def command(self, *words: str) -> list[str]:
        return [self.launcher, *words, "--cluster=" + ",".join(self.nodes)]

    def status(self) -> Any:
        return json.loads(subprocess.run(self.command("status", "--json"), stdout=subprocess.PIPE).stdout)

    def start_load(self, seconds: int, options: list[str]) -> None:
        """Returns once the measured time has begun."""
        fixed = ["--transport=memory", "--pairs=0", f"--dir={self.work}", f"--series={self.series}"]
        self.soak = subprocess.Popen(self.command("soak", f"--seconds={seconds}", *fixed, *options))
        while not rows(self.series):
            if self.soak.poll() is not None:
                sys.exit("the load ended before the fault")
            time.sleep(0.2)

    def opened(self) -> float:
        first = rows(self.series)[0]
        return float(first["unix_seconds"]) - float(first["seconds"])

    def shippers(self) -> list[int]:
        assert self.soak
        return shippers_under(self.soak.pid)

    def close(self) -> None:
        if self.soak:
            self.soak.terminate()
            self.soak.wait()
        self.kill(self.nodes)
        for neighbour in self.neighbours:
            neighbour.kill()


def shippers_under(parent: int) -> list[int]:
    listed = subprocess.run(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(parent)], stdout=subprocess.PIPE).stdout
    children = [(int(words[0]), b"ship" in words) for words in map(bytes.split, listed.splitlines())]
    return [pid for child, ships in children for pid in ([child] if ships else shippers_under(child))]


def rows(file: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(file.read_text().splitlines())) if file.exists() else []


# Each fault returns the time from which the run is to get level.


def pause(shippers: list[int], seconds: int) -> float:
    try:
        for shipper in shippers:
            os.kill(shipper, signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        for shipper in shippers:
            os.kill(shipper, signal.SIGCONT)
    return time.time()


def kill(rig: Rig, nodes: Iterable[str]) -> float:
    began = time.time()
    rig.kill(nodes)
    return began


def restart_all(rig: Rig, seconds: int) -> float:
    nodes = list(rig.nodes)
    rig.kill(nodes)
    time.sleep(seconds)
    for node in nodes:
        rig.start(node)
    return time.time()


def racers(status: Any) -> list[str]:
    return list(status["runs"][0]["shares"][0]["racers"])


def leader(status: Any) -> str:
    return str(next(node["address"] for node in status["nodes"] if node["leader"]))


def kill_two_holders(rig: Rig, _: int) -> float:
    status = rig.status()
    holders = status["placement"]["groups"][0]["holders"]
    return kill(rig, [holder for holder in holders if holder != racers(status)[1]][:2])


def kill_racers(rig: Rig, seconds: int) -> float:
    time.sleep(seconds)
    return kill(rig, racers(rig.status()))


def kill_leaders_zone(rig: Rig, _: int) -> float:
    status = rig.status()
    return kill(rig, next(zone for zone in status["placement"]["zones"].values() if leader(status) in zone))


def slow_leaders_disk(rig: Rig, _: int) -> float:
    rig.file(leader(rig.status()), ".slow").touch()
    return time.time()


def deal_cores(rig: Rig, each: int) -> dict[str, list[int]]:
    """Confines every node to so many cores of its own."""
    cores = sorted(os.sched_getaffinity(0))
    dealt = {node: cores[each * place : each * (place + 1)] for place, node in enumerate(rig.nodes)}
    for node, own in dealt.items():
        # It fails if a thread ends meanwhile.
        command = ["taskset", "-apc", ",".join(map(str, own)), str(rig.nodes[node].pid)]
        while own and rig.nodes[node].poll() is None and subprocess.run(command, capture_output=True).returncode:
            pass
    return dealt


def join_an_overload(rig: Rig, seconds: int) -> float:
    deal_cores(rig, 1)
    time.sleep(seconds)
    for number in range(3, 6):
        rig.start(rig.address(number), "--join", f"--peers={rig.address(0)}")
    deal_cores(rig, 1)
    return time.time()


def starve_racers(rig: Rig, _: int) -> float:
    dealt = deal_cores(rig, 2)
    spin = ["nice", "-n", "-10", "sh", "-c", "while :; do :; done"]
    for core in [core for racer in racers(rig.status()) for core in dealt[racer]]:
        rig.neighbours.append(subprocess.Popen(["taskset", "-c", str(core), *spin]))
    return time.time()


class Fault(NamedTuple):
    what: str
    nodes: int
    inflict: Callable[[Rig, int], float]
    seconds: int = 0
    options: tuple[str, ...] = ("--shippers=3",)


FAULTS = {
    "host-late": Fault("one shipper of three is paused for SECONDS", 3, lambda r, s: pause([r.shippers()[0]], s), 30),
    "hosts-late": Fault("all three are", 3, lambda rig, seconds: pause(rig.shippers(), seconds), 30),
    "cluster-late": Fault("all nodes are dead for SECONDS", 3, restart_all, 30),
    "two-down": Fault("two holders of a history die, of six nodes", 6, kill_two_holders),
    "zone-down": Fault("the leader's zone dies, of nine nodes in three", 9, kill_leaders_zone),
    "racers-lost": Fault("both racers die after SECONDS more", 6, kill_racers, 20),
    "racers-slow": Fault("four nodes get two cores each, and others take most of the racers'", 4, starve_racers),
    "leader-slow": Fault("the leader's syncs take 40 ms more. It needs gcc", 3, slow_leaders_disk),
    "nodes-join": Fault(
        "three nodes have had one core each and 2,000 watches for SECONDS, and three join",
        3,
        join_an_overload,
        10,
        ("--watch-count=2000",),
    ),
}


def summarise(rig: Rig, since: float) -> str:
    """Times are in seconds from the start of the measured time."""
    plants = [(float(row["seconds"]), float(row["delay_ms"]) / 1000) for row in rows(Path(f"{rig.series}.plants"))]
    level = max([since] + [at + delay for at, delay in plants if delay > ON_TIME_SECONDS])
    before = [delay for at, delay in plants if at < CALM_SECONDS - ON_TIME_SECONDS]
    later = [delay for at, delay in plants if at > level]
    longest = f"longest delay {max(delay for at, delay in plants if at + delay >= CALM_SECONDS):.2f} s"
    if not later:
        return f"{longest}; not level after {plants[-1][0] - since:.0f} s"
    medians = f"p50 {1000 * statistics.median(before):.0f} ms before, {1000 * statistics.median(later):.0f} after"
    return f"{medians}; {longest}; level after {level - since:.1f} s"


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:13} {fault.what}" for name, fault in FAULTS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("fault", choices=FAULTS, metavar="FAULT")
    parser.add_argument("seconds", type=int, nargs="?", metavar="SECONDS")
    parser.add_argument("--then", type=int, help="seconds of load afterwards (default: 30 and a fifth of SECONDS)")
    parser.add_argument("--warm-up", type=int, default=30)
    parser.add_argument("--logs", type=Path, help="keep the nodes' logs and the load's series here")
    parser.add_argument("--port", type=int, default=7500, help="the first port; each node takes three")
    parser.add_argument("--launcher", default=str(ROOT / "cutwatch"), help="that of another build")
    arguments, options = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    fault = FAULTS[arguments.fault]
    seconds = fault.seconds if arguments.seconds is None else arguments.seconds
    given = {option.split("=")[0] for option in options}
    options += [option for option in fault.options if option.split("=")[0] not in given]
    options.append(f"--warm-up={arguments.warm_up}")
    subprocess.run([arguments.launcher, "--version"], check=True)
    with tempfile.TemporaryDirectory(prefix="cutwatch-fault-") as work:
        rig = Rig(Path(work), arguments.launcher, arguments.port)
        rig.zones = 3 if fault.inflict is kill_leaders_zone else 0
        if fault.inflict is slow_leaders_disk:
            source = ROOT / "testing/audit/slow-syncs.c"
            subprocess.run(["gcc", "-shared", "-fPIC", "-o", rig.work / "slow-syncs.so", source], check=True)
        try:
            rig.found(fault.nodes)
            rig.start_load(CALM_SECONDS + seconds + (arguments.then or 30 + seconds // 5), options)
            time.sleep(max(0, rig.opened() + CALM_SECONDS - time.time()))
            since = fault.inflict(rig, seconds) - rig.opened()
            assert rig.soak
            status = rig.soak.wait()
            print(f"{arguments.fault}: {summarise(rig, since)}{'' if status == 0 else '; THE LOAD FAILED'}")
            return status
        finally:
            rig.close()
            if arguments.logs:
                arguments.logs.mkdir(parents=True, exist_ok=True)
                for file in [*rig.work.glob("*.log"), *rig.work.glob("series.*")]:
                    shutil.copy(file, arguments.logs)


if __name__ == "__main__":
    sys.exit(main())
