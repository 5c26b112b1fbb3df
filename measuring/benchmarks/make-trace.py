#!/usr/bin/env python3
"""Writes a trace for timing `cutwatch check`: make-trace.py PROCESSES MESSAGES [SEED] > trace.jsonl

The processes form a full mesh. Locks on MESSAGES / 10 keys change hands by message, so no two
holders ever match, while `busy` goes up and down freely. check-watches.yaml has watches for it.
"""
import json
import random
import sys

processes, messages = int(sys.argv[1]), int(sys.argv[2])
rng = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else 1)
now_ms = 0.0


def emit(process: int, op: str, **fields: object) -> None:
    global now_ms
    now_ms += 0.01
    line = {"p": f"p{process}", "op": op, **fields, "t": round(now_ms, 2)}
    print(json.dumps(line, separators=(",", ":")))


def deliver(message: str, receiver: int, key: int | None) -> None:
    emit(receiver, "recv", msg=message)
    if key is not None:
        emit(receiver, "set", flag=f"lock[{key}]", value=True)
        holders[key] = receiver


busy = [False] * processes
holders: dict[int, int | None] = {}  # None while the lock is on its way
in_flight: list[tuple[str, int, int | None]] = []
for number in range(messages):
    sender, key = rng.randrange(processes), None
    if rng.random() < 0.3:
        wanted = int(messages / 10 * rng.random() ** 4)
        holder = holders.get(wanted, sender)
        if holder is not None:
            key, sender = wanted, holder
            emit(sender, "set", flag=f"lock[{key}]", value=False)
            holders[key] = None
    emit(sender, "send", msg=f"m{number}")
    in_flight.append((f"m{number}", rng.randrange(processes), key))
    if len(in_flight) > processes:
        deliver(*in_flight.pop(rng.randrange(len(in_flight))))
    if rng.random() < 0.3:
        process = rng.randrange(processes)
        busy[process] = not busy[process]
        emit(process, "set", flag="busy", value=busy[process])
for message in in_flight:
    deliver(*message)
for process in range(processes):
    emit(process, "end")
