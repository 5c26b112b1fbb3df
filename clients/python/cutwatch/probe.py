"""The application's view: a probe, its flags and its channels."""

import base64
import logging
import weakref
from collections.abc import Callable

from . import writer_lock
from .calls import CALLS
from .clocks import Link
from .encoding import storable
from .recorder import Recorder

STAMP_HEADER = "cutwatch-stamp"

_UNREADABLE = b"\xff"


class Probe:
    """One process's connection to Cutwatch, from open_probe.

    Every method is thread-safe, may be called from a finalizer or a signal handler, and never waits
    for the debugger. In a forked child the probe records a history of its own, under the same name.
    """

    def __init__(
        self,
        recorder: Recorder | None,
        enabled: bool = True,
        open_in_child: Callable[[], Recorder | None] = lambda: None,
    ) -> None:
        self.enabled = enabled
        """Whether a run is configured. If not, stamps are empty."""
        self._recorder = recorder
        self._stamper = recorder
        self._open_in_child = open_in_child
        self._names: dict[str, None] = {}
        self._forks = 0
        # In a forked child that has recorded nothing yet: its parent's stamp at the fork.
        self._fork_stamp: bytes | None = None
        self._parent: Recorder | None = None
        self._parents_flags: set[tuple[str, str | None]] = set()
        _PROBES.add(self)

    def flag(self, name: str) -> "Flag":
        """Declares a flag, false until set."""
        return Flag(self, self._declare(name))

    def keyed_flag(self, name: str) -> "KeyedFlag":
        """Declares a family of flags, one for each key."""
        return KeyedFlag(self, self._declare(name))

    def stamp(self) -> bytes:
        """The stamp for an outgoing message, or to store beside a value."""
        return self._stamp(None, self._forks)

    def stamp_text(self) -> str:
        """The stamp as URL-safe text."""
        return base64.urlsafe_b64encode(self.stamp()).rstrip(b"=").decode()

    def accept(self, stamp: bytes | None) -> None:
        """Takes in an incoming stamp. None, empty or another run's counts as unstamped; a damaged one is a gap."""
        self._accept(stamp, None)

    def accept_text(self, stamp: str | None) -> None:
        """As accept, for the text form."""
        text = stamp or ""
        try:
            decoded = base64.b64decode(text + "=" * (-len(text) % 4), b"-_", validate=True)
        except ValueError:
            decoded = _UNREADABLE
        self.accept(decoded)

    def channel(self) -> "Channel":
        """A new channel, for this end of one ordered, reliable connection."""
        return Channel(self)

    def close(self) -> None:
        """Ends the history. Call it after the last receive."""
        CALLS.run(self._close)

    def __enter__(self) -> "Probe":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _close(self) -> None:
        # Let go first: after a KeyboardInterrupt in here, any further record would be corrupt.
        recorder, self._recorder = self._recorder, None
        self._open_in_child = lambda: None
        if recorder:
            recorder.close()

    def _declare(self, name: str) -> str:
        normal = storable(name)

        def declare() -> None:
            if normal not in self._names:
                self._names[normal] = None
                self._record(lambda recorder: recorder.declare(normal))

        CALLS.run(declare)
        return normal

    def _set(self, name: str, key: str | None, value: bool, note: str | None) -> None:
        text = None if note is None else storable(note)

        def change(recorder: Recorder) -> None:
            if (name, key) in self._parents_flags:
                self._parents_flags.remove((name, key))
                if not value:  # The child has acted as this flag's holder, which its history does not show.
                    recorder.note_gap()
            recorder.set(name, key, value, text)

        CALLS.run(lambda: self._record(change))

    def _stamp(self, link: Link | None, link_forks: int) -> bytes:
        stamp = _UNREADABLE if self.enabled else b""  # It stays so inside another call.
        wanted = True

        def make() -> None:
            nonlocal stamp
            if wanted and self._stamper:
                # A channel's differences build on the parent's clock, so a child sends whole stamps on it.
                stamp = self._stamper.stamp(link if link_forks == self._forks else None)
            elif wanted and self._fork_stamp:
                stamp = self._fork_stamp

        CALLS.run(make)
        wanted = False
        return stamp

    def _accept(self, stamp: bytes | None, link: Link | None) -> None:
        copy = bytes(stamp or b"")

        def hear() -> None:
            if not self._record(lambda recorder: recorder.accept(copy, link)) and copy:
                self._stamper = self._fork_stamp = None  # No stamp can tell what this process has heard.

        CALLS.run(hear)

    def _record(self, action: Callable[[Recorder], None]) -> bool:
        """Returns whether there is a history to record in."""
        try:
            if self._fork_stamp:
                self._start_childs_history(self._fork_stamp)
            if self._recorder:
                action(self._recorder)
            return self._recorder is not None
        except BaseException:  # A KeyboardInterrupt, which can leave a record half made.
            recorder, self._recorder, self._stamper = self._recorder, None, None
            if recorder:
                recorder.give_up()
            raise

    def _start_childs_history(self, parents_stamp: bytes) -> None:
        self._fork_stamp = None
        try:
            self._recorder = self._stamper = self._open_in_child()
        except OSError as error:
            if not (self._parent and self._parent.report_lost_child()):
                # No history can show the loss, so fail as open_probe does. The next call tries again.
                self._fork_stamp = _UNREADABLE
                raise
            logging.getLogger("cutwatch").error("a forked child is not recorded, which is a gap: %s", error)
        if self._recorder:
            self._parent = None
            for name in self._names:
                self._recorder.declare(name)
            self._recorder.accept(parents_stamp, None)

    def _leave_parent(self, between_calls: bool) -> None:
        """A history has one writer, and that is the parent."""
        self._forks += 1
        if self._stamper:
            self._fork_stamp = self._stamper.stamp(None) if between_calls else _UNREADABLE
            self._parents_flags.update(self._stamper.true_flags())
            self._parent = self._stamper
        self._recorder = self._stamper = None


class Flag:
    """A named boolean. Setting the value that it has does nothing."""

    def __init__(self, probe: Probe, name: str) -> None:
        self._probe = probe
        self._name = name

    def set(self, value: bool, note: str | None = None) -> None:
        self._probe._set(self._name, None, value, note)


class KeyedFlag:
    """A family of flags such as lock[17]. The number 17 is the key "17", which is not "017"."""

    def __init__(self, probe: Probe, name: str) -> None:
        self._probe = probe
        self._name = name

    def set(self, key: str | int, value: bool, note: str | None = None) -> None:
        self._probe._set(self._name, storable(str(key)), value, note)


class Channel:
    """One end of an ordered, reliable connection, on which vector stamps carry only differences."""

    def __init__(self, probe: Probe) -> None:
        self._probe = probe
        self._link = Link()
        self._forks = probe._forks

    def stamp(self) -> bytes:
        return self._probe._stamp(self._link, self._forks)

    def accept(self, stamp: bytes | None) -> None:
        self._probe._accept(stamp, self._link)


_PROBES: "weakref.WeakSet[Probe]" = weakref.WeakSet()


def _leave_parent(between_calls: bool) -> None:
    writer_lock.forget_after_fork()
    for probe in list(_PROBES):
        probe._leave_parent(between_calls)


CALLS.on_fork(_leave_parent)
