"""Three Python probes that hand one permit after another round a ring, and now and then too early.

It prints its watches' conditions, runs until its input ends, and prints the keys that each must detect.
"""

import itertools
import json
import select
import sys
from contextlib import ExitStack

import cutwatch

RING = ("py-x", "py-y", "py-z")
REST_SECONDS = 0.005
PERIOD = 29

# By a key's place in the period, who keeps it until the next in the ring has its own.
LINGERING = {1: {"py-x"}, 2: {"py-y"}, 3: {"py-x", "py-y"}, 4: {"py-z"}}

# Each watch's condition, and the places of the keys that match it.
WATCHES: dict[str, tuple[str, set[int]]] = {
    "two-permits": ("AT LEAST 2 permit[$k]@py-*", {1, 2, 3}),
    "three-permits": ("AT LEAST 3 permit[$k]@py-*", {3}),
    "four-permits": ("AT LEAST 3 permit[$k]@py-* AND permit[$j]@py-z AND $j != $k", set()),
    "beside-y": ("permit[$k]@$a AND permit[$k]@py-y AND $a IN *-x", {1, 3}),
    "carried-over": ("permit[$k]@py-x AND permit[$j]@py-z AND $j != $k", {5}),
}


def hand_round(probes: dict[str, cutwatch.Probe]) -> int:
    """Returns how many keys went round."""
    permits = {name: probe.keyed_flag("permit") for name, probe in probes.items()}
    held: list[tuple[str, int]] = []
    previous = RING[-1]
    for key in itertools.count():
        if not held and select.select([sys.stdin], [], [], REST_SECONDS)[0]:
            break
        for name in RING:
            probes[name].accept(probes[previous].stamp())
            permits[name].set(key, True)
            held.append((name, key))
            if name not in LINGERING.get(key % PERIOD, ()):
                for holder, its_key in held:
                    permits[holder].set(its_key, False)
                    probes[name].accept(probes[holder].stamp())
                held.clear()
            previous = name
    return key


def main() -> None:
    print(json.dumps({name: condition for name, (condition, _) in WATCHES.items()}), flush=True)
    with ExitStack() as stack:
        keys = hand_round({name: stack.enter_context(cutwatch.open_probe(name)) for name in RING})
    print(json.dumps({name: [k for k in range(keys) if k % PERIOD in places] for name, (_, places) in WATCHES.items()}))


if __name__ == "__main__":
    main()
