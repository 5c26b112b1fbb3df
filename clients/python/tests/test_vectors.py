"""Plays the test vectors of docs/formats.md."""

import re
import unittest
from pathlib import Path

from cutwatch import encoding
from cutwatch.clocks import DirectClock, VectorClock
from cutwatch.history import State, Writer
from cutwatch.probe import Probe
from cutwatch.recorder import Recorder

PAGE = Path(__file__).parents[3] / "docs" / "formats.md"


class MemorySink:
    def __init__(self) -> None:
        self.overdrawing = False
        self.full = False
        self.written = b""

    def has_room(self, size: int) -> bool:
        return True

    def has_recovered(self) -> bool:
        return not self.full

    def commit(self, record: bytes, state: State) -> None:
        self.written += record

    def roll_back(self) -> State:
        raise AssertionError("a call failed")

    def save_entry(self, index: int, history: int, time: int) -> None:
        pass

    def report_lost_child(self) -> bool:
        raise AssertionError("nothing forks")

    def begin_ending(self) -> bool:
        return False

    def close(self) -> None:
        pass


class Process:
    """One process of a script. Each method is an operation, and returns the bytes that it makes."""

    def __init__(self, name: str, run: str, kind: str, history: str, wall: str) -> None:
        self.now = int(wall)
        self.sink = MemorySink()
        self.writer = Writer(self.sink, State(), lambda: self.now)
        number = int(history, 16)
        self.writer.open(kind == "direct", number, name, "h")
        if kind == "direct":
            self.recorder = Recorder(self.writer, DirectClock(run, number, self.writer))
        else:
            self.recorder = Recorder(self.writer, VectorClock(run, number, self.writer, {}))
        self.probe = Probe(self.recorder)
        self.channel = self.probe.channel()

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
            case ["accept", *stamp]:
                self.probe.accept(bytes.fromhex("".join(stamp)))
            case ["channel-accept", stamp]:
                self.channel.accept(bytes.fromhex(stamp))
            case ["text-accept", stamp]:
                self.probe.accept_text(stamp)
            case ["space-out"]:
                self.sink.full = True
                self.writer.gap()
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
        written, self.sink.written = self.sink.written, b""
        return written.hex()


def play(words: list[str], processes: dict[str, Process]) -> str:
    if words[0] == "hash":
        return f"{encoding.hash64(int(words[1]), ''.join(words[2:]).encode()):016x}"
    if words[1] == "open":
        processes[words[0]] = Process(words[0], *words[2:])
    return processes[words[0]].play(words[1:])


class VectorsTest(unittest.TestCase):
    def test_every_line_gives_its_bytes(self) -> None:
        scripts = re.findall(r"```vectors\n(.*?)```", PAGE.read_text("utf-8"), re.DOTALL)
        self.assertEqual(len(scripts), 4)
        for script in scripts:
            processes: dict[str, Process] = {}
            for line in script.splitlines():
                operation, _, expected = line.partition("=")
                self.assertEqual(play(operation.split(), processes), expected.replace(" ", ""), line)
