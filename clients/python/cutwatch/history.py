"""Drafts a history's records."""

from collections.abc import Callable
from dataclasses import dataclass, fields
from enum import IntEnum
from functools import partial
from operator import attrgetter
from typing import NamedTuple, Protocol

from . import encoding
from .atomic import Step

VERSION = 4
MARK_CLOSED = 1
MARK_SEALED = 2
OPEN_UNBORN, OPEN_PROVENANCE = 4, 8
DAMAGE_DOUBT = 1
FLAG_EITHER, FLAG_PLAIN, FLAG_KEYED = 0, 1, 2
GAP_NO_SPACE, GAP_UNRECORDED, GAP_AT_END = 0, 1, 3

_RAISED_TWICE, _VALUE = 1, 2
"""Extended types, less 16."""

GAUGE_SUFFIX = " (gauge)"

Value = bool | tuple[int]
"""A gauge is a flag that is true while it has a number. That is in a tuple, so that 0 is true too."""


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


_CHANGES = (Record.LOWER, Record.RAISE), (Record.LOWER_KEY, Record.RAISE_KEY)


def change_head(flag: int, key: str | None, value: Value, note: str | None) -> bytes:
    """All that precedes a change's wall time."""
    head = _CHANGES[key is not None][bool(value)].head(flag)
    if isinstance(value, tuple):
        head = Record.OPEN.head(_VALUE) + encoding.signed(value[0]) + head
    return head if note is None else Record.NOTE.head() + encoding.text(note) + head


def heard_record(peer: int, ahead: int) -> bytes:
    return encoding.varint(2 * peer) + encoding.signed(ahead)


class Identity(NamedTuple):
    """What a history's OPEN says."""

    direct: bool
    history: int
    process: str
    host: str
    unborn: bool = False
    provenance: tuple[int, ...] = ()
    """The machine, the spool root, and the wall clock less the monotonic one."""


@dataclass(slots=True)
class State:
    """What the next writer of a history must know to go on, and then what only this one needs."""

    time: int = 0
    position: int = 0
    wall: int = 0
    peers: int = 0
    flags: int = 0
    dropping: bool = False
    tainted: bool = False
    ended: bool = False
    spilled: int = 0
    length: int = 0

    unwritten_unstamped: int = 0
    first_dropped_damage: int | None = 0
    """Its time in the present gap, or None. It is 0 if a predecessor began the gap."""
    unraised: tuple[tuple[tuple[str, str | None], Value], ...] | None = None
    """From a SKIP until its RESUME: the true flags that are still to be raised again."""
    allowance: int = 0
    """The bytes that raised them, which do not count toward the spool's limit."""
    knows_all_true: bool = True
    closed: bool = False
    unborn: bool = False
    """The history has its OPEN or RESTART, and not yet the RESUME from which it has flags."""

    def copy(self) -> "State":
        return State(*_fields_of(self))

    def is_recording(self) -> bool:
        """Whether an ordinary record may come next."""
        return not self.dropping and self.unraised is None and not self.closed


_fields_of = attrgetter(*(field.name for field in fields(State)))


class Sink(Protocol):
    """Where a history's bytes go."""

    def is_empty(self) -> bool:
        ...

    def mark_timing(self, length: int) -> None:
        """Says that the wall clock is about to be read for a record after this length, which a pause may hold up."""

    def clearing_timing(self, length: int) -> Step:
        """The step that says that no such record will come."""

    def has_room(self, size: int, state: State, overdrawing: bool) -> bool:
        """Whether this many more bytes fit and still leave room for a GAP. It may raise state.spilled."""

    def has_recovered(self, state: State) -> bool:
        """Whether there is room enough to end a gap. It may raise state.spilled."""

    def publishing(self, records: bytes, state: State) -> list[Step]:
        """The steps that publish records and the state after them."""

    def publishing_in_place(self, record: bytes, state: State) -> list[Step]:
        """The same, adding to state.length. It gives none if the record needs a new block, or a search for room."""

    def saving_entry(self, index: int, history: int, time: int) -> list[Step]:
        """The steps that keep an entry of the vector clock for a successor."""

    def give_up(self) -> None:
        """Only the mark of report_unrecorded, with no use of a global."""

    def report_unrecorded(self) -> bool:
        """Marks that a change is missing, for a gap at the history's end. Returns whether it is sure to be seen."""

    def set_heard_late(self, heard: bool) -> None:
        """Tells the history's next probe whether the clock lacks a receive which came after the close."""

    def begin_ending(self) -> bool:
        """Returns whether there is such a mark."""

    def clearing_unrecorded(self) -> Step:
        ...

    def was_stamp_lost(self) -> bool:
        """Whether a process of this spool has had to send a message without its stamp."""

    def close(self) -> None:
        ...


class Writer:
    """One draft of a call, with the numbers that a reader will derive. With no room it has a GAP, then only counts."""

    def __init__(self, sink: Sink, state: State, wall_micros: Callable[[], int]) -> None:
        self.sink = sink
        self.state = state.copy()
        self.records = b""
        self.steps: list[Step] = []
        self.overdrawing = False
        """While set, only a full disk refuses a record."""
        self._before = state
        self._wall_micros = wall_micros

    def later(self, builtin: Callable[..., object], *arguments: object) -> None:
        """Adds a step, which the draft itself does not see."""
        self.steps.append(partial(builtin, *arguments))

    def finish(self) -> tuple[State, list[Step]]:
        if self._before.closed:  # The spool may be a successor's.
            return self.state, self.steps
        self.state.length += len(self.records)
        changed = self.records or self.state != self._before
        return self.state, self.sink.publishing(self.records, self.state) + self.steps if changed else self.steps

    def open(self, identity: Identity) -> None:
        self.state.wall = self._wall_micros()
        self.state.unborn = identity.unborn
        bits = identity.direct + OPEN_UNBORN * identity.unborn + OPEN_PROVENANCE * bool(identity.provenance)
        self.records += Record.OPEN.head(bits) + encoding.varint(VERSION)
        self.records += encoding.history_id(identity.history) + encoding.text(identity.process)
        self.records += encoding.text(identity.host) + b"".join(
            map(encoding.signed, (self.state.wall, *identity.provenance))
        )

    def peer(self, history: int) -> int | None:
        """Returns the peer's number, or None in a gap."""
        if not self._append(Record.PEER.head() + encoding.history_id(history)):
            return None
        self.state.peers += 1
        return self.state.peers - 1

    def flag(self, name: str, shape: int) -> int | None:
        """Returns the flag's number, or None in a gap."""
        if not self._append(Record.FLAG.head(shape) + encoding.text(name)):
            return None
        self.state.flags += 1
        return self.state.flags - 1

    def heard(self, peer: int | None, sent_at: int, tick: int) -> bool:
        """Returns whether the record was written. The peer lacks a number only in a gap."""
        written = self._append(heard_record(peer or 0, sent_at - self.state.time))
        self.state.time = max(self.state.time, sent_at) + tick
        return written

    def change(self, flag: int | None, key: str | None, value: Value, note: str | None) -> None:
        """The flag lacks a number only in a gap."""
        self._append_timed(change_head(flag or 0, key, value, note), encoding.key(key))
        self._tick()

    def event(self, kind: Record, argument: int = 0) -> None:
        written = self._append_timed(kind.head(argument))
        self._tick()
        if kind is Record.DAMAGE:
            self.state.tainted = True
            if not written and self.state.first_dropped_damage is None:
                self.state.first_dropped_damage = self.state.time

    def taint(self) -> None:
        self._append(Record.TAINT.head())
        self.state.tainted = True

    def unstamped(self, count: int) -> None:
        self.state.unwritten_unstamped += count
        if self._append(Record.UNSTAMPED.head(self.state.unwritten_unstamped)):
            self.state.unwritten_unstamped = 0

    def raised_twice(self, flag: int) -> None:
        self._append(Record.OPEN.head(_RAISED_TWICE) + encoding.varint(flag) + encoding.varint(1))

    def mark_ended(self, dead_by: int | None) -> None:
        """Closes the history or, given when its process was found dead, seals it."""
        now = self.state.wall + self._elapsed()
        argument = MARK_CLOSED if dead_by is None else MARK_SEALED + 4 * max(0, dead_by - now)
        self.state.ended = self._append_timed(Record.MARK.head(argument))

    def gap(self, cause: int) -> None:
        elapsed = self._elapsed()
        self.records += Record.GAP.head(cause) + encoding.varint(elapsed)
        self.state.wall += elapsed
        self.state.dropping = True
        self.state.first_dropped_damage = None
        self.state.unraised = None
        self._tick()

    def skip(self) -> None:
        """Stops dropping records, if there is room."""
        state = self.state
        sound_before = state.time + 1 if state.first_dropped_damage is None else state.first_dropped_damage
        record = Record.SKIP.head(sound_before if state.tainted else 0)
        record += encoding.varint(state.time) + encoding.varint(state.position)
        if state.tainted:
            record += Record.TAINT.head()
        if self.has_room(len(record)):
            state.dropping = False
            self.records += record
            if state.unwritten_unstamped:
                self.unstamped(0)

    def has_room(self, size: int) -> bool:
        return self.sink.has_room(len(self.records) + size, self.state, self.overdrawing)

    def _tick(self) -> None:
        self.state.ended = False
        self.state.time += 1
        self.state.position += 1

    def _append_timed(self, before: bytes, after: bytes = b"") -> bool:
        elapsed = self._elapsed()
        written = self._append(before + encoding.varint(elapsed) + after)
        if written:
            self.state.wall += elapsed
        return written

    def _elapsed(self) -> int:
        self.sink.mark_timing(self.state.length)
        return max(0, self._wall_micros() - self.state.wall)

    def _append(self, record: bytes) -> bool:
        """Returns False if the record falls in a gap."""
        if not self.state.dropping and not self.has_room(len(record)):
            self.gap(GAP_NO_SPACE)
        if not self.state.dropping:
            self.records += record
        return not self.state.dropping
