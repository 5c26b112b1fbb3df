"""Plays the test vectors of docs/formats.md."""

import re
import sys
import unittest
from functools import partial
from pathlib import Path

from cutwatch import encoding
from cutwatch.atomic import Step
from cutwatch.history import GAP_NO_SPACE, Identity, State
from cutwatch.probe import Hold, Key, Probe, key_of
from cutwatch.recorder import Recorder

PAGE = Path(__file__).parents[3] / "docs" / "formats.md"


class MemorySink:
    def __init__(self) -> None:
        self.full = False
        self.unrecorded = False
        self.written = bytearray()

    def is_empty(self) -> bool:
        return True

    def clearing_timing(self, length: int) -> Step:
        return partial(int)

    def mark_timing(self, length: int) -> None:
        pass

    def has_room(self, size: int, state: State, overdrawing: bool) -> bool:
        return True

    def has_recovered(self, state: State) -> bool:
        return not self.full

    def publishing(self, records: bytes, state: State) -> list[Step]:
        return [partial(self.written.extend, records)]

    def publishing_in_place(self, record: bytes, state: State) -> list[Step]:
        return []

    def saving_entry(self, index: int, history: int, time: int) -> list[Step]:
        return []

    def give_up(self) -> None:
        self.unrecorded = True

    def report_unrecorded(self) -> bool:
        raise AssertionError("nothing is dropped")

    def set_heard_late(self, heard: bool) -> None:
        raise AssertionError("nothing is dropped")

    def begin_ending(self) -> bool:
        return self.unrecorded

    def clearing_unrecorded(self) -> Step:
        return partial(setattr, self, "unrecorded", False)

    def was_stamp_lost(self) -> bool:
        return False

    def close(self) -> None:
        pass


class Process:
    """One process of a script. Each method is an operation, and returns the bytes that it makes."""

    def __init__(self, name: str, run: str, kind: str, history: str, wall: str) -> None:
        self.now = int(wall)
        self.sink = MemorySink()
        identity = Identity(kind == "direct", int(history, 16), name, "h")
        self.recorder = Recorder(run, identity, self.sink, State(), {}, lambda: self.now)
        self.recorder.open()
        self.probe = Probe(self.recorder)
        self.channel = self.probe.channel()
        self.holds: dict[str, Hold] = {}

    def play(self, operation: list[str]) -> str:
        """Returns the stamp that the operation makes, or else what it adds to the history."""
        match operation:
            case ["stamp"]:
                return self.probe.stamp().hex()
            case ["channel-stamp"]:
                return self.channel.stamp().hex()
            case ["text-stamp"]:
                return self.probe.stamp_text()
            case ["wall", micros]:
                self.now = int(micros)
            case ["set", flag, value, *note]:
                name, _, key = flag.removesuffix("]").partition("[")
                if key:
                    self.probe.keyed_flag(name).set(key, value == "true", *note)
                else:
                    self.probe.flag(name).set(value == "true", *note)
            case ["hold", flag, holder]:
                name, _, key = flag.removesuffix("]").partition("[")
                self.holds[holder] = self.probe.keyed_flag(name).hold(key)
            case ["release", holder, *note]:
                self.holds[holder].close(*note)
            case ["mark", flag]:
                self.probe.flag(flag).mark()
            case ["gauge", gauge, value, *note]:
                self.set_gauge(gauge, None if value == "null" else int(value), *note)
            case ["accept", *stamp]:
                self.probe.accept(bytes.fromhex("".join(stamp)))
            case ["channel-accept", stamp]:
                self.channel.accept(bytes.fromhex(stamp))
            case ["text-accept", stamp]:
                self.probe.accept_text(stamp)
            case ["accept-lost"]:
                self.probe.accept_lost()
            case ["space-out"]:
                self.sink.full = True
                self.recorder.note_gap(GAP_NO_SPACE)
            case ["space-back"]:
                self.sink.full = False
                self.recorder.resume_if_possible()
            case ["restart"]:
                self.recorder.restart()
            case ["close"]:
                self.probe.close()
            case ["open", *_]:
                pass
            case _:
                raise AssertionError(f"unknown operation {operation}")
        written = bytes(self.sink.written)
        self.sink.written.clear()
        return written.hex()

    def set_gauge(self, gauge: str, value: int | None, note: str | None = None) -> None:
        name, _, parts = gauge.removesuffix("]").partition("[")
        key = key_of(*parts.split("|"))
        if value is None and key:
            self.probe.keyed_gauge(name).clear(key)
        elif value is None:
            self.probe.gauge(name).clear()
        elif key:
            self.probe.keyed_gauge(name).set(key, value, note)
        else:
            self.probe.gauge(name).set(value, note)


def play(words: list[str], processes: dict[str, Process]) -> str:
    if words[0] == "hash":
        return f"{encoding.hash64(int(words[1]), ''.join(words[2:]).encode()):016x}"
    if words[1] == "open":
        processes[words[0]] = Process(words[0], *words[2:])
    return processes[words[0]].play(words[1:])


class VectorsTest(unittest.TestCase):
    def test_a_gauge_refuses_what_a_history_cannot_hold(self) -> None:
        process = Process("a", "demo", "direct", "1", "0")
        gauge = process.probe.gauge("n")
        before = bytes(process.sink.written)
        for value, error in (1 << 63, OverflowError), (-(1 << 63) - 1, OverflowError), (1.5, TypeError):
            self.assertRaises(error, gauge.set, value)
        self.assertEqual(process.sink.written, before)

    def test_bytes_are_the_same_key_as_their_text(self) -> None:
        process = Process("a", "demo", "direct", "1", "0")
        keys: list[Key] = ["pay-7", b"pay-7", bytearray(b"pay-7"), memoryview(b"pay-7")]
        for key in keys:
            process.probe.keyed_flag("settled").set(key, True)
        self.assertEqual(list(process.recorder.true_flags()), [("settled", "pay-7")])
        self.assertEqual(key_of(b"a,\xff", b"17"), "a%2C\udcff,17")

    def test_every_line_gives_its_bytes(self) -> None:
        scripts = re.findall(r"```vectors\n(.*?)```", PAGE.read_text("utf-8"), re.DOTALL)
        self.assertEqual(len(scripts), 6)
        for script in scripts:
            processes: dict[str, Process] = {}
            for line in script.splitlines():
                operation, _, expected = line.partition("=")
                self.assertEqual(play(operation.split(), processes), expected.replace(" ", ""), line)


if __name__ == "__main__":  # The Java probe's SameBytesTest gives it a script.
    opened: dict[str, Process] = {}
    for call in Path(sys.argv[1]).read_text("utf-8", "surrogateescape").splitlines():
        print(play(call.split(), opened))
