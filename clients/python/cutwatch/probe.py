"""The application's view: a probe, its flags and its channels."""

import base64
import os
import threading
import weakref
from collections.abc import Callable

from .clocks import Link
from .encoding import storable
from .recorder import Recorder

STAMP_HEADER = "cutwatch-stamp"

_UNREADABLE = b"\xff"


class Probe:
    """One process's connection to Cutwatch, from open_probe.

    Every method is thread-safe, and none waits for the debugger. Don't call one from a signal
    handler or a finalizer. A forked child must open its own probe; in it, this one records nothing.
    """

    def __init__(self, recorder: Recorder | None, enabled: bool = True) -> None:
        self.enabled = enabled
        """Whether a run is configured. If not, stamps are empty."""
        self._lock = threading.Lock()
        self._recorder = recorder
        self._stamper = recorder
        _PROBES.add(self)

    def flag(self, name: str) -> "Flag":
        """Declares a flag, false until set."""
        return Flag(self, self._declare(name))

    def keyed_flag(self, name: str) -> "KeyedFlag":
        """Declares a family of flags, one for each key."""
        return KeyedFlag(self, self._declare(name))

    def stamp(self) -> bytes:
        """The stamp for an outgoing message, or to store beside a value."""
        return self._stamp(None)

    def stamp_text(self) -> str:
        """The stamp as URL-safe text."""
        return base64.urlsafe_b64encode(self.stamp()).rstrip(b"=").decode()

    def accept(self, stamp: bytes | None) -> None:
        """Takes in an incoming stamp. None or empty counts as unstamped; a damaged one is a gap."""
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
        with self._lock:
            # Let go first: after a KeyboardInterrupt in here, any further record would be corrupt.
            recorder, self._recorder = self._recorder, None
            if recorder:
                recorder.close()

    def __enter__(self) -> "Probe":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _declare(self, name: str) -> str:
        normal = storable(name)
        self._record(lambda recorder: recorder.declare(normal))
        return normal

    def _set(self, name: str, key: str | None, value: bool, note: str | None) -> None:
        text = None if note is None else storable(note)
        self._record(lambda recorder: recorder.set(name, key, value, text))

    def _stamp(self, link: Link | None) -> bytes:
        with self._lock:
            if self._stamper:
                return self._stamper.stamp(link)
            return _UNREADABLE if self.enabled else b""

    def _accept(self, stamp: bytes | None, link: Link | None) -> None:
        with self._lock:
            if self._recorder:
                self._record_locked(lambda recorder: recorder.accept(bytes(stamp or b""), link))
            elif stamp:
                self._stamper = None  # No stamp can tell any more what this process has heard.

    def _record(self, action: Callable[[Recorder], None]) -> None:
        with self._lock:
            self._record_locked(action)

    def _record_locked(self, action: Callable[[Recorder], None]) -> None:
        if recorder := self._recorder:
            try:
                action(recorder)
            except BaseException:  # A KeyboardInterrupt, which can leave a record half made.
                self._recorder = self._stamper = None
                recorder.give_up()
                raise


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

    def stamp(self) -> bytes:
        return self._probe._stamp(self._link)

    def accept(self, stamp: bytes | None) -> None:
        self._probe._accept(stamp, self._link)


_PROBES: "weakref.WeakSet[Probe]" = weakref.WeakSet()


def _disown_after_fork() -> None:
    """A history has one writer, and that is the parent."""
    for probe in _PROBES:
        probe._lock = threading.Lock()
        probe._recorder = probe._stamper = None


os.register_at_fork(after_in_child=_disown_after_fork)
