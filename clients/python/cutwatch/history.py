"""Writes a history's records."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import Protocol

from . import encoding

VERSION = 1
MARK_CLOSED = 1
MARK_SEALED = 2


class Record(IntEnum):
    OPEN = 0
    PEER = 1
    FLAG = 2
    RAISE = 3
    LOWER = 4
    RAISE_KEY = 5
    LOWER_KEY = 6
    NOTE = 7
    DAMAGE = 8
    TAINT = 9
    GAP = 10
    SKIP = 11
    RESUME = 12
    RESTART = 13
    MARK = 14
    UNSTAMPED = 15

    def head(self, argument: int = 0) -> bytes:
        return encoding.varint(argument * 32 + self * 2 + 1)


@dataclass
class State:
    """What the next writer of a history must know to go on."""

    time: int = 0
    position: int = 0
    wall: int = 0
    peers: int = 0
    flags: int = 0
    dropping: bool = False
    tainted: bool = False
    ended: bool = False


class Sink(Protocol):
    """Where a history's bytes go."""

    overdrawing: bool
    """While set, only a full disk refuses a record."""

    def has_room(self, size: int) -> bool:
        """Whether this many bytes fit and still leave room for a GAP."""

    def has_recovered(self) -> bool:
        """Whether there is room enough to end a gap."""

    def commit(self, record: bytes, state: State) -> None:
        """Publishes a record and the state after it, as one step."""

    def roll_back(self) -> State:
        """Forgets what has not been committed, and returns the state that has."""

    def save_entry(self, index: int, history: int, time: int) -> None:
        """Keeps an entry of the vector clock for a successor."""

    def report_lost_child(self) -> bool:
        """For a forked child, on its parent's sink. Returns whether whoever ends the history will see it."""

    def begin_ending(self) -> bool:
        """Returns whether a forked child went unrecorded."""

    def close(self) -> None: ...


class Writer:
    """Keeps the numbers that a reader will derive. With no room it writes a GAP, then only counts."""

    def __init__(self, sink: Sink, state: State, wall_micros: Callable[[], int]) -> None:
        self.sink = sink
        self.state = state
        self._wall_micros = wall_micros
        self._unstamped = 0

    def open(self, direct: bool, history: int, process: str, host: str) -> None:
        self.state.wall = self._wall_micros()
        record = Record.OPEN.head(direct) + encoding.varint(VERSION) + encoding.history_id(history)
        record += encoding.text(process) + encoding.text(host) + encoding.signed(self.state.wall)
        self.sink.commit(record, self.state)

    def peer(self, history: int) -> int | None:
        """Returns the peer's number, or None in a gap."""
        record = self._admitted(Record.PEER.head() + encoding.history_id(history))
        self.state.peers += bool(record)
        self.sink.commit(record, self.state)
        return self.state.peers - 1 if record else None

    def flag(self, name: str) -> int | None:
        """Returns the flag's number, or None in a gap."""
        record = self._admitted(Record.FLAG.head() + encoding.text(name))
        self.state.flags += bool(record)
        self.sink.commit(record, self.state)
        return self.state.flags - 1 if record else None

    def heard(self, peer: int | None, sent_at: int, tick: int) -> bool:
        """Returns whether the record was written. The peer lacks a number only in a gap."""
        ahead = encoding.signed(sent_at - self.state.time)
        record = self._admitted(encoding.varint(2 * (peer or 0)) + ahead)
        self.state.time = max(self.state.time, sent_at) + tick
        self.sink.commit(record, self.state)
        return bool(record)

    def event(self, kind: Record, argument: int = 0, key: bytes = b"", note: str | None = None) -> None:
        before = b"" if note is None else Record.NOTE.head() + encoding.text(note)
        record = self._timed(before + kind.head(argument), key)
        self.state.tainted |= kind == Record.DAMAGE
        self.state.ended = False
        self._tick(record)

    def taint(self) -> None:
        record = self._admitted(Record.TAINT.head())
        self.state.tainted = True
        self.sink.commit(record, self.state)

    def unstamped(self, count: int) -> None:
        self._unstamped += count
        if record := self._admitted(Record.UNSTAMPED.head(self._unstamped)):
            self._unstamped = 0
            self.sink.commit(record, self.state)

    def mark_ended(self, dead_by: int | None) -> None:
        """Closes the history or, given when its process was found dead, seals it."""
        now = self.state.wall + self._elapsed()
        argument = MARK_CLOSED if dead_by is None else MARK_SEALED + 4 * max(0, dead_by - now)
        if record := self._timed(Record.MARK.head(argument)):
            self.state.ended = True
            self.sink.commit(record, self.state)

    def gap(self) -> None:
        elapsed = self._elapsed()
        self.state.wall += elapsed
        self.state.dropping = True
        self._tick(Record.GAP.head() + encoding.varint(elapsed))

    def skip(self) -> None:
        """Stops dropping records, if there is room."""
        state = self.state
        record = Record.SKIP.head() + encoding.varint(state.time) + encoding.varint(state.position)
        if state.tainted:
            record += Record.TAINT.head()
        if self.sink.has_room(len(record)):
            state.dropping = False
            self.sink.commit(record, state)
            if self._unstamped:
                self.unstamped(0)

    def _tick(self, record: bytes) -> None:
        self.state.time += 1
        self.state.position += 1
        self.sink.commit(record, self.state)

    def _timed(self, before: bytes, after: bytes = b"") -> bytes:
        elapsed = self._elapsed()
        record = self._admitted(before + encoding.varint(elapsed) + after)
        if record:
            self.state.wall += elapsed
        return record

    def _elapsed(self) -> int:
        return max(0, self._wall_micros() - self.state.wall)

    def _admitted(self, record: bytes) -> bytes:
        """Returns the record if it may be written, and no bytes if it falls in a gap."""
        if not self.state.dropping and not self.sink.has_room(len(record)):
            self.gap()
        return b"" if self.state.dropping else record
