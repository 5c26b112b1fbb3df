"""A process's flags and the life cycle of its history."""

from . import encoding
from .clocks import DirectClock, Link, VectorClock
from .history import Record, Writer
from .stamps import OtherRun

_RESTART_BYTES = 40
_MAX_TRUE_FLAGS = 1 << 14


class Recorder:
    """Turns calls into records. Not thread-safe."""

    def __init__(self, writer: Writer, clock: DirectClock | VectorClock) -> None:
        self._writer = writer
        self._clock = clock
        self._numbers: dict[str, int | None] = {}
        self._true: dict[tuple[str, str | None], None] = {}
        self._knows_all_true = True

    def restart(self) -> None:
        """Goes on from a predecessor's state."""
        writer = self._writer
        writer.sink.overdrawing = True
        if not writer.sink.has_room(_RESTART_BYTES):
            raise OSError("the disk has no room to continue the history")
        if writer.state.dropping:
            writer.skip()
        if not writer.state.ended:
            self._clock.before_event()
        writer.event(Record.RESTART)
        self._clock.after_event()
        writer.sink.overdrawing = False

    def true_flags(self) -> frozenset[tuple[str, str | None]]:
        return frozenset(self._true)

    def note_gap(self) -> None:
        """Records that something is missing here. The next call goes on from it."""
        if not self._writer.state.dropping:
            self._clock.before_event()
            self._writer.gap()
            self._clock.after_event()

    def report_lost_child(self) -> bool:
        """For a forked child that has no spool. Returns whether this, its parent's history, will end with a gap."""
        return self._writer.sink.report_lost_child()

    def declare(self, name: str) -> None:
        if self._numbers.get(name) is None:
            self._numbers[name] = self._writer.flag(name)

    def set(self, name: str, key: str | None, value: bool, note: str | None) -> None:
        self.resume_if_possible()
        flag = (name, key)
        if flag in self._true:
            if value:
                return
            del self._true[flag]
        elif not value:
            if self._knows_all_true:
                return
        elif len(self._true) < _MAX_TRUE_FLAGS:
            self._true[flag] = None
        else:
            self._knows_all_true = False
        self._change(name, key, value, note)

    def stamp(self, link: Link | None) -> bytes:
        return self._clock.stamp(link)

    def accept(self, stamp: bytes, link: Link | None) -> None:
        self.resume_if_possible()
        if not stamp:
            self._writer.unstamped(1)
            return
        try:
            self._clock.accept(stamp, link)
        except OtherRun:
            self._writer.unstamped(1)
        except ValueError:
            self._event(Record.DAMAGE)

    def resume_if_possible(self) -> None:
        if self._writer.state.dropping and self._writer.sink.has_recovered():
            self._leave_gap()
            if not self._writer.state.dropping:
                for name, key in self._true:
                    self._change(name, key, True, None)
                if self._knows_all_true:
                    self._event(Record.RESUME)

    def close(self, dead_by: int | None = None) -> None:
        """Seals the history instead, if told when its process was found dead."""
        self._writer.sink.overdrawing = True
        if self._writer.sink.begin_ending():
            self.note_gap()
        if self._writer.state.dropping:
            self._leave_gap()
        self._clock.before_event()  # A successor's RESTART is an event, and must come first.
        self._writer.mark_ended(dead_by)
        self._writer.sink.close()

    def give_up(self) -> None:
        """Goes back to the last commit, and makes the rest of this process's life a gap."""
        writer = self._writer
        writer.state = writer.sink.roll_back()
        if not writer.state.dropping:
            writer.gap()

    def _leave_gap(self) -> None:
        self._writer.skip()
        for name in self._numbers:
            self.declare(name)

    def _change(self, name: str, key: str | None, value: bool, note: str | None) -> None:
        number = self._numbers[name] or 0  # It is None only in a gap.
        if key is None:
            self._event(Record.RAISE if value else Record.LOWER, number, b"", note)
        else:
            kind = Record.RAISE_KEY if value else Record.LOWER_KEY
            self._event(kind, number, encoding.key(key), note)

    def _event(self, kind: Record, argument: int = 0, key: bytes = b"", note: str | None = None) -> None:
        self._clock.before_event()
        self._writer.event(kind, argument, key, note)
        self._clock.after_event()
