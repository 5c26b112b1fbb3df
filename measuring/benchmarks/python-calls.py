#!/usr/bin/env python3
"""Times the Python probe's calls, in microseconds of CPU: the best of many short rounds.

Usage: PYTHONPATH=clients/python measuring/benchmarks/python-calls.py [direct|vector]
"""

import sys
import tempfile
import time
from collections.abc import Callable

import cutwatch

CALLS, ROUNDS = 500, 100


def micros(call: Callable[[int], object]) -> float:
    start = time.process_time()
    for turn in range(CALLS):
        call(turn)
    return (time.process_time() - start) / CALLS * 1e6


def one_round(probe: cutwatch.Probe, peer: cutwatch.Probe) -> dict[str, float]:
    flag, lock, news = probe.flag("leader"), probe.keyed_flag("lock"), []
    for turn in range(CALLS):
        peer.flag("tick").set(turn % 2 == 0)
        news.append(peer.stamp())
    return {
        "send": micros(lambda turn: probe.stamp()),
        "receive": micros(lambda turn: probe.accept(news[turn])),
        "old news": micros(lambda turn: probe.accept(news[turn])),
        "change": micros(lambda turn: flag.set(turn % 2 == 0)),
        "keyed change": micros(lambda turn: lock.set(turn // 2, turn % 2 == 0)),
    }


def main(stamps: str = "direct") -> None:
    with tempfile.TemporaryDirectory() as spool:
        probes = [cutwatch.open_probe(name, run="timing", spool=spool, stamps=stamps) for name in "ab"]
        rounds = [one_round(*probes) for _ in range(ROUNDS)]
    print(", ".join(f"{call} {min(each[call] for each in rounds):.1f}" for call in rounds[0]))


if __name__ == "__main__":
    main(*sys.argv[1:])
