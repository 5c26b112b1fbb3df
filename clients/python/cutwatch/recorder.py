"""A process's flags and the life cycle of its history."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from threading import get_ident

from .atomic import Forked, Step, Versioned
from .clocks import DirectClock, Link, VectorClock
from .history import FLAG_EITHER, DAMAGE_DOUBT, GAP_AT_END, GAP_UNRECORDED, Identity, Record, Sink, State, Value, Writer
from .own_errors import is_own
from .stamps import UNREADABLE, OtherRun, RunKeys

FlagId = tuple[str, str | None]
"""A name and a key."""

MAX_TRUE_FLAGS = 1 << 14

_RESTART_BYTES = 40
_RESTART_UNBORN = 1
_RAISES_IN_A_DRAFT = 64
_RESUME_KEYS_MISSING = 1


class NoRoom(Exception):
    """A history cannot be continued: the disk is full, or its backlog is damaged."""


@dataclass
class Trace:
    """What can be kept of a recorder without keeping its spool mapped."""

    history: int
    clock_lost: bool = False


class Recorder:
    """Turns calls into records. Each call takes effect in one step or not at all, and none waits for another.

    In a forked child, a method that would write raises Forked.
    """

    def __init__(
        self,
        run: str,
        identity: Identity,
        sink: Sink,
        state: State,
        saved: dict[int, int],
        wall_micros: Callable[[], int],
    ) -> None:
        self._identity = identity
        self._sink = sink
        self._keys = RunKeys(run)
        self._state = Versioned(state)
        self._clock: DirectClock | VectorClock = (
            DirectClock(run, identity.history) if identity.direct else VectorClock(run, identity.history, saved)
        )
        self._wall_micros = wall_micros
        self._numbers: dict[str, int | None] = {}
        self._is_written: dict[tuple[str, int], bool] = {}  # For each name and shape that was declared.
        self._true: dict[FlagId, int | tuple[int] | None] = {}
        """Each with the thread that raised it, or None once a second thread has been counted. A gauge has its value."""
        self._holds: dict[tuple[FlagId, object], int] = {}
        """The number of each open hold, by its holder. A raise is the hold of None, once its flag has had others."""
        self._held: dict[FlagId, tuple[int, int]] = {}
        """For the flags that have those: how many are open, and how many have begun."""
        self._forgetful: dict[str, bool] = {}
        """The names of which a true key was not kept, and whether a gap has said so."""
        self.trace = Trace(identity.history)
        self._changed_after_close = False

    def open(self) -> None:
        """Starts the history, unless another call has."""
        self._draft(lambda writer: writer.open(self._identity) if self._sink.is_empty() else None)

    def discard(self) -> None:
        """Lets go of a history that is still empty, which shippers skip."""
        self._sink.close()

    def note_birth(self) -> None:
        """The flags are false from here on, after all that the process has inherited."""

        def draft(writer: Writer) -> None:
            if writer.state.unborn:
                writer.state.unborn = False
                with self._events(writer):
                    writer.event(Record.RESUME)

        self._draft(draft)

    def restart(self, inherits: bool = False) -> None:
        """Goes on from a predecessor's state. If it inherits, it has no interval until note_birth."""

        def draft(writer: Writer) -> None:
            writer.overdrawing = True
            if not writer.has_room(_RESTART_BYTES):
                raise NoRoom
            if writer.state.dropping:
                writer.skip()
            if not writer.state.ended:
                self._clock.before_event(writer)
            writer.event(Record.RESTART, _RESTART_UNBORN if inherits else 0)
            writer.state.unborn = inherits
            self._clock.after_event(writer)

        self._draft(draft)

    def declare(self, name: str, shape: int) -> None:
        self._draft(lambda writer: writer.state.closed or self._declare(writer, name, shape))

    def set(self, name: str, key: str | None, value: Value, note: str | None) -> None:
        flag, thread = (name, key), get_ident()

        def is_change(state: State) -> bool:
            if flag in self._held:
                return ((flag, None) in self._holds) != value
            if isinstance(value, tuple):
                return self._true.get(flag) != value
            return not value if flag in self._true else value or (key is not None and not state.knows_all_true)

        def draft(writer: Writer) -> None:
            if not is_change(writer.state):
                if value is True and self._true.get(flag) not in (None, thread):
                    writer.later(self._true.update, {flag: None})
                    writer.raised_twice(self._numbers[name] or 0)
                return
            if flag in self._held:
                self._draft_hold(writer, flag, None, bool(value), note)
                return
            if not value:
                writer.later(self._true.pop, flag, None)
            elif key is None or len(self._true) < MAX_TRUE_FLAGS or flag in self._true:
                writer.later(self._true.update, {flag: thread if value is True else value})
            else:
                writer.state.knows_all_true = False
                writer.later(self._forgetful.setdefault, name, False)
            number = self._number(writer, name)
            with self._events(writer):
                writer.change(number, key, value, note)

        if not self._record(draft) and is_change(self._state.peek()):
            self._drop_change()

    def hold(self, flag: FlagId, holder: object, begins: bool, note: str | None) -> None:
        def own_up(writer: Writer) -> None:
            writer.later(self._forgetful.update, {flag[0]: True})
            self._gap(writer, GAP_UNRECORDED)

        def draft(writer: Writer) -> None:
            if self.has_hold(flag, holder) != begins:
                self._draft_hold(writer, flag, holder, begins, note)

        if begins and flag not in self._true and not self._forgetful.get(flag[0], True):
            self._draft(own_up)  # A forgotten raise would hide the hold, and end with it.
        if not self._record(draft) and self.has_hold(flag, holder) != begins:
            self._drop_change()

    def has_hold(self, flag: FlagId, holder: object) -> bool:
        return (flag, holder) in self._holds

    def _draft_hold(self, writer: Writer, flag: FlagId, holder: object, begins: bool, note: str | None) -> None:
        value: Value
        count, begun = self._held.get(flag, (0, 0))
        if begins:
            if not count and flag in self._true:
                writer.later(self._holds.update, {(flag, None): 0})
                count = begun = 1
            writer.later(self._holds.update, {(flag, holder): begun})
            writer.later(self._held.update, {flag: (count + 1, begun + 1)})
            writer.later(self._true.setdefault, flag, None)
            value = (begun,) if count else True
        else:
            writer.later(self._holds.pop, (flag, holder), None)
            if count > 1:
                writer.later(self._held.update, {flag: (count - 1, begun)})
            else:
                writer.later(self._held.pop, flag, None)
                writer.later(self._true.pop, flag, None)
            value = (-self._holds.get((flag, holder), 0),) if count > 1 else False
        number = self._number(writer, flag[0])
        with self._events(writer):
            writer.change(number, flag[1], value, note)

    def _drop_change(self) -> None:
        if not self._changed_after_close:
            self.trace.clock_lost = True
            self._sink.report_unrecorded()
            self._changed_after_close = True

    def stamp(self, link: Link | None) -> bytes:
        made: list[bytes] = []
        self._draft(lambda writer: made.append(self._clock.stamp(writer, link)))
        return UNREADABLE if self.trace.clock_lost else made[-1]

    def accept(self, stamp: bytes, link: Link | None) -> None:
        if not stamp and self._sink.was_stamp_lost():
            stamp = UNREADABLE

        def draft(writer: Writer) -> None:
            try:
                if stamp:
                    self._clock.accept(writer, stamp, link)
                else:
                    writer.unstamped(1)
            except OtherRun:
                writer.unstamped(1)
            except ValueError as error:
                if not is_own(error):
                    raise
                with self._events(writer):
                    writer.event(Record.DAMAGE)

        if not self._record(draft) and stamp:
            self._heard_late()

    def accept_lost(self) -> None:
        def draft(writer: Writer) -> None:
            with self._events(writer):
                writer.event(Record.DAMAGE, DAMAGE_DOUBT)

        if not self._record(draft):
            self._heard_late()

    def expect_rest(self, partial: bytes) -> bool:
        if self._keys.is_of_another_run(partial):
            return False
        self._sink.set_heard_late(True)  # A kill may come between the rest and the next call.
        return True

    def note_gap(self, cause: int = GAP_UNRECORDED) -> None:
        """Records that something is missing here. The next call goes on from it."""
        self._draft(lambda writer: self._gap(writer, cause))

    def resume_if_possible(self) -> None:
        self._record(lambda writer: None)

    def close(self, dead_by: int | None = None) -> None:
        """Seals the history instead, if told when its process was found dead."""

        def own_up(writer: Writer) -> None:
            if not writer.state.closed and self._sink.begin_ending():
                writer.overdrawing = True
                self._gap(writer, GAP_AT_END)
                writer.steps.append(self._sink.clearing_unrecorded())

        def end(writer: Writer) -> None:
            if not writer.state.closed:
                writer.overdrawing = True
                if writer.state.dropping:
                    self._leave_gap(writer)
                self._clock.before_event(writer)  # A successor's RESTART is an event, and must come first.
                writer.mark_ended(dead_by)
                writer.state.closed = True

        self._draft(own_up)
        self._draft(end)
        self._sink.close()

    def has_true(self, name: str) -> bool:
        return name in [each for each, _ in self._true.copy()]

    def mark_unrecorded(self) -> None:
        self._sink.give_up()

    def give_up(self) -> None:
        self.trace.clock_lost = True
        self._sink.give_up()

    def peek_stamp(self) -> bytes:
        """As stamp, for one who may not write, such as a forked child."""
        writer = Writer(self._sink, self._state.peek(), self._wall_micros)
        return UNREADABLE if self.trace.clock_lost else self._clock.stamp(writer, None)

    def true_flags(self) -> Iterable[FlagId]:
        return self._true.keys()

    def report_unrecorded(self) -> bool:
        """For a forked child that has no spool. Returns whether this, its parent's history, is sure to get a gap."""
        return self._sink.report_unrecorded()

    def _heard_late(self) -> None:
        self.trace.clock_lost = True  # No stamp can tell what this process has heard.
        self._sink.set_heard_late(True)

    def _draft(self, action: Callable[[Writer], object]) -> None:
        def draft(state: State) -> tuple[State, list[Step]]:
            writer = Writer(self._sink, state, self._wall_micros)
            action(writer)
            return writer.finish()

        try:
            self._state.update(draft)
        except BaseException:  # As from a signal handler.
            self._forget_timing()
            raise

    def _forget_timing(self) -> None:
        """This overtakes every call under way, so each that goes on reads the clock again."""
        with suppress(Forked):
            self._state.update(
                lambda state: (state, [] if state.closed else [self._sink.clearing_timing(state.length)])
            )

    def _record(self, action: Callable[[Writer], None]) -> bool:
        """First ends any gap that can be ended. Returns False, having done nothing, after the close."""
        closed, resuming = False, True

        def draft(writer: Writer) -> None:
            nonlocal closed, resuming
            closed = writer.state.closed
            resuming = not closed and self._resume_some(writer)
            if not closed and not resuming:
                action(writer)

        while resuming:
            self._draft(draft)
        return not closed

    def _resume_some(self, writer: Writer) -> bool:
        """Drafts a part of a gap's end, since all of it may not fit in the slots. Returns whether it has."""
        state = writer.state
        if state.dropping and self._sink.has_recovered(state):
            self._leave_gap(writer)
            state.unraised, state.allowance = (None if state.dropping else self._raises_after_gap()[::-1], 0)
            return bool(writer.records)
        if state.unraised is None:
            return False
        batch, rest = (state.unraised[-_RAISES_IN_A_DRAFT:], state.unraised[:-_RAISES_IN_A_DRAFT])
        state.unraised = rest or None
        writer.overdrawing = True
        with self._events(writer):
            for (name, key), value in reversed(batch):
                writer.change(self._numbers[name], key, value, None)
            if not rest:
                writer.event(Record.RESUME, 0 if state.knows_all_true else _RESUME_KEYS_MISSING)
        state.allowance += len(writer.records)
        return True

    def _raises_after_gap(self) -> tuple[tuple[FlagId, Value], ...]:
        holds = self._holds.copy()
        with_first = {flag for (flag, _), number in holds.items() if not number}
        true = self._true.copy().items()
        raises: list[tuple[FlagId, Value]] = [(flag, kept if isinstance(kept, tuple) else True) for flag, kept in true]
        raises += [(flag, (number,)) for (flag, _), number in holds.items() if number]
        raises += [(flag, (0,)) for flag in self._held.copy() if flag not in with_first]
        return tuple(raises)

    def _gap(self, writer: Writer, cause: int) -> None:
        if not writer.state.dropping and not writer.state.closed:
            with self._events(writer):
                if not writer.state.dropping:
                    writer.gap(cause)

    def _leave_gap(self, writer: Writer) -> None:
        writer.skip()
        for name, shape in list(self._is_written):
            self._declare(writer, name, shape)

    def _number(self, writer: Writer, name: str) -> int | None:
        """Declares the flag if need be. It has no number only in a gap."""
        return self._numbers[name] if name in self._numbers else self._declare(writer, name, FLAG_EITHER)

    def _declare(self, writer: Writer, name: str, shape: int) -> int | None:
        """Returns the name's number, which a second shape does not change."""
        number = self._numbers.get(name)
        if not self._is_written.get((name, shape)):
            taken = writer.flag(name, shape)
            number = taken if number is None else number
            writer.later(self._is_written.update, {(name, shape): taken is not None})
            writer.later(self._numbers.update, {name: number})
        return number

    @contextmanager
    def _events(self, writer: Writer) -> Iterator[None]:
        self._clock.before_event(writer)
        yield
        self._clock.after_event(writer)
