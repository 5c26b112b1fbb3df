"""What a probe is to one process: a recorder, nothing, or a forked child that may come to have one."""

import logging
from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol

from . import writer_lock
from .clocks import Link
from .history import Value
from .own_errors import is_own
from .recorder import FlagId, Recorder
from .stamps import UNREADABLE


class Life(Protocol):
    def declare(self, name: str, shape: int) -> None:
        ...

    def set(self, name: str, key: str | None, value: Value, note: str | None) -> None:
        ...

    def hold(self, flag: FlagId, holder: object, begins: bool, note: str | None) -> None:
        ...

    def stamp(self, link: Link | None) -> bytes:
        ...

    def accept(self, stamp: bytes, link: Link | None) -> None:
        ...

    def accept_lost(self) -> None:
        ...

    def expect_rest(self, partial: bytes) -> bool:
        """The rest of this stamp's message will come unseen. Returns False if that orders nothing in this run."""

    def close(self) -> None:
        ...

    def mark_unrecorded(self) -> None:
        """Has the history end with a gap."""

    def has_true(self, name: str) -> bool:
        """Whether a flag of this name is true, with any key. It uses no global."""

    def give_up(self) -> None:
        """Leaves a gap for a call that could not be made. It uses no global, since those are gone by then."""


class Unrecorded:
    """A process with no history, whose every stamp is the same."""

    def __init__(self, stamp: bytes) -> None:
        self._stamp = stamp

    def declare(self, name: str, shape: int) -> None:
        pass

    def set(self, name: str, key: str | None, value: Value, note: str | None) -> None:
        pass

    def hold(self, flag: FlagId, holder: object, begins: bool, note: str | None) -> None:
        pass

    def stamp(self, link: Link | None) -> bytes:
        return self._stamp

    def accept(self, stamp: bytes, link: Link | None) -> None:
        pass

    def accept_lost(self) -> None:
        pass

    def expect_rest(self, partial: bytes) -> bool:
        return False

    def close(self) -> None:
        pass

    def mark_unrecorded(self) -> None:
        pass

    def has_true(self, name: str) -> bool:
        return False

    def give_up(self) -> None:
        pass


class Bequest(NamedTuple):
    """What a process had when it forked."""

    stamp: bytes
    true_flags: frozenset[FlagId] = frozenset()
    recorder: Recorder | None = None


def bequest_of(life: Life) -> Bequest:
    if isinstance(life, Recorder):
        return Bequest(life.peek_stamp(), frozenset(life.true_flags()), life)
    return life.bequest() if isinstance(life, Child) else Bequest(life.stamp(None))


class Child:
    """A forked child. A history has one writer, so it starts its own at its first change or receive."""

    def __init__(
        self, bequest: Bequest, declared: Iterable[tuple[str, int]], open_child: Callable[[], Recorder | None]
    ) -> None:
        writer_lock.forget_after_fork()  # Native code can fork without running Python's hooks.
        self._bequest = bequest
        self._declared = declared
        self._open_child = open_child
        self._parents_flags = set(bequest.true_flags)
        # Threads and signal handlers may each make a history. The first that is put here is the one.
        self._opened: list[Recorder] = []
        self._born: Life | None = None

    def declare(self, name: str, shape: int) -> None:
        self._life().declare(name, shape)

    def set(self, name: str, key: str | None, value: Value, note: str | None) -> None:
        life = self._life()
        if (name, key) in self._parents_flags:
            if not value and isinstance(life, Recorder):
                life.note_gap()  # The child has acted as this flag's holder, which its history does not show.
            self._parents_flags.discard((name, key))
        life.set(name, key, value, note)

    def hold(self, flag: FlagId, holder: object, begins: bool, note: str | None) -> None:
        life = self._life()
        if (
            isinstance(life, Recorder)
            and not begins
            and flag in self._parents_flags
            and not life.has_hold(flag, holder)
        ):
            life.note_gap()  # The hold was its parent's.
        life.hold(flag, holder, begins, note)

    def stamp(self, link: Link | None) -> bytes:
        return self._born.stamp(link) if self._born else self._bequest.stamp

    def accept(self, stamp: bytes, link: Link | None) -> None:
        self._life().accept(stamp, link)

    def accept_lost(self) -> None:
        self._life().accept_lost()

    def expect_rest(self, partial: bytes) -> bool:
        return self._life().expect_rest(partial)

    def close(self) -> None:
        if self._born:
            self._born.close()

    def mark_unrecorded(self) -> None:
        self._life().mark_unrecorded()

    def has_true(self, name: str) -> bool:
        own = self._born is not None and self._born.has_true(name)
        return own or name in [each for each, _ in self._parents_flags]

    def give_up(self) -> None:
        if life := self._born or self._bequest.recorder:
            life.give_up()

    def bequest(self) -> Bequest:
        own = bequest_of(self._born) if self._born else self._bequest
        return own._replace(true_flags=own.true_flags | self._parents_flags)

    def _life(self) -> Life:
        if not self._born:
            self._born = self._begin() if self._opened or self._open() else Unrecorded(UNREADABLE)
        return self._born

    def _open(self) -> bool:
        try:
            opened = self._open_child()
        except OSError as error:
            if not is_own(error):
                raise
            if not (self._bequest.recorder and self._bequest.recorder.report_unrecorded()):
                # No history is sure to show the loss, so fail as open_probe does. The next call tries again.
                self._bequest = self._bequest._replace(stamp=UNREADABLE)
                raise
            logging.getLogger("cutwatch").error("a forked child is not recorded, which is a gap: %s", error)
            return False
        if opened:
            self._opened.append(opened)
            if self._opened[0] is not opened:
                opened.discard()
        return bool(opened)

    def _begin(self) -> Recorder:
        """Each step may be repeated."""
        recorder = self._opened[0]
        recorder.open()
        for name, shape in list(self._declared):
            recorder.declare(name, shape)
        recorder.accept(self._bequest.stamp, None)
        recorder.note_birth()
        return recorder
