"""The application's view: a probe, its flags, its gauges and its channels."""

import base64
import operator
import re
from collections.abc import Callable
from enum import Enum
from typing import AnyStr, TypeVar

from .atomic import Forked, this_process
from .clocks import Link
from .cut_short import Owed, make_up, sees_through
from .encoding import storable, storable_parts
from .history import FLAG_KEYED, FLAG_PLAIN, GAUGE_SUFFIX, Value
from .lives import Child, Life, Unrecorded, bequest_of
from .own_errors import is_handlers, is_own
from .recorder import Recorder
from .stamps import UNREADABLE
from .teardown import survives_teardown

STAMP_HEADER = "cutwatch-stamp"

_PARTIAL_MARK = b"~"
# Python 3.10's own validation would swallow a signal handler's KeyError.
_BASE64 = re.compile(rb"([\w+/-]+={0,2})?")

# No watch can take apart a key that has more.
_MAX_WATCHED_PARTS = 16

Key = str | int | bytes | bytearray | memoryview
T = TypeVar("T")


class _Handle:
    """Stands for something of the process, so a copy of an object that holds one shares it, as it does a logger."""

    def __copy__(self: T) -> T:
        return self

    def __deepcopy__(self: T, _: object) -> T:
        return self


class Probe(_Handle):
    """One process's connection to Cutwatch, from open_probe.

    Every method is thread-safe, may be called from a finalizer or a signal handler, and waits neither
    for the debugger nor for another call. In a forked child the probe records a history of its own,
    under the same name.
    """

    def __init__(
        self,
        recorder: Recorder | None,
        enabled: bool = True,
        open_in_child: Callable[[], Recorder | None] = lambda: None,
        on_close: Callable[["Probe"], None] = lambda probe: None,
        context: Callable[[], str | None] | None = None,
    ) -> None:
        self.enabled = enabled
        """Whether a run is configured. If not, stamps are empty."""
        self._open_in_child = open_in_child
        self._on_close = on_close
        self._context = context
        self._flag_type, self._keyed_flag_type = Flag, KeyedFlag
        self._gauge_type, self._keyed_gauge_type = Gauge, KeyedGauge
        self._hold_type, self._channel_type = Hold, Channel
        self._gauge_suffix = GAUGE_SUFFIX
        self._hears_unseen = False
        self._probe = self
        self._owed: dict[object, Owed] = {}
        self._declared: dict[tuple[str, int], None] = {}
        # By process, from the one that opened the probe down to its latest descendant that has used it.
        self._lives: dict[object, Life] = {this_process(): recorder or Unrecorded(UNREADABLE if enabled else b"")}

    @survives_teardown(lambda probe, name: probe._flag_type(probe, name))
    def flag(self, name: str) -> "Flag":
        """Declares a flag, false until set."""
        return Flag(self, self._declare(name, FLAG_PLAIN))

    @survives_teardown(lambda probe, name: probe._keyed_flag_type(probe, name))
    def keyed_flag(self, name: str) -> "KeyedFlag":
        """Declares a family of flags, one for each key."""
        return KeyedFlag(self, self._declare(name, FLAG_KEYED))

    @survives_teardown(lambda probe, name: probe._gauge_type(probe, name + probe._gauge_suffix))
    def gauge(self, name: str) -> "Gauge":
        """Declares a gauge. It has nothing to do with a flag of the same name."""
        return Gauge(self, self._declare(name, FLAG_PLAIN, GAUGE_SUFFIX))

    @survives_teardown(lambda probe, name: probe._keyed_gauge_type(probe, name + probe._gauge_suffix))
    def keyed_gauge(self, name: str) -> "KeyedGauge":
        """Declares a family of gauges, one for each key."""
        return KeyedGauge(self, self._declare(name, FLAG_KEYED, GAUGE_SUFFIX))

    @survives_teardown(lambda probe, *_, **__: probe._late_stamp(b"\xff"))
    def stamp(self) -> bytes:
        """The stamp for an outgoing message, or to store for whoever must wait for this process."""
        self._catch_up()
        return self._call(lambda life: life.stamp(None))

    @survives_teardown(lambda probe, *_, **__: probe._late_stamp("_w"))
    def stamp_text(self) -> str:
        """The stamp as URL-safe text."""
        return base64.urlsafe_b64encode(self.stamp()).rstrip(b"=").decode()

    @sees_through(lambda probe, *_, **__: probe._give_up())
    def accept(self, stamp: bytes | None) -> None:
        """Takes in an incoming stamp. None, empty or another run's counts as unstamped; a damaged one is a gap."""
        self._accept(stamp, None)

    @sees_through(lambda probe, *_, **__: probe._give_up())
    def accept_text(self, stamp: str | bytes | None) -> None:
        """As accept, for the text form. Some libraries give a header's text as bytes.

        A partial stamp ends in "~": more of its message comes later. Every later change and stamp follows a doubt.
        """
        marked = stamp.encode(errors="replace") if isinstance(stamp, str) else bytes(stamp or b"")
        text = marked.removesuffix(_PARTIAL_MARK)
        try:
            decoded = base64.urlsafe_b64decode(text + b"==") if _BASE64.fullmatch(text) else UNREADABLE
        except ValueError as error:
            if not is_own(error):
                raise
            decoded = UNREADABLE
        if text != marked and self._call(lambda life: life.expect_rest(decoded)):
            self._hears_unseen = True
        self._accept(decoded, None)

    @sees_through(lambda probe, *_, **__: probe._give_up())
    def accept_lost(self) -> None:
        """Records a doubt: a signal has arrived from a process of the run, and its stamp is missing."""
        self._call(lambda life: life.accept_lost())

    @survives_teardown(lambda probe: probe._channel_type(probe, None, None))
    def channel(self) -> "Channel":
        """A new channel, for this end of one ordered, reliable connection."""
        return Channel(self, Link(), this_process())

    @survives_teardown(lambda probe, *_, **__: None)
    def close(self) -> None:
        """Ends the history. Call it after the last change and the last receive, since later ones are gaps."""
        self._catch_up()
        self._hears_unseen = False
        self._call(lambda life: life.close())
        self._on_close(self)

    def __enter__(self) -> "Probe":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _declare(self, name: str, shape: int, suffix: str = "") -> str:
        normal = storable(name) + suffix
        if (normal, shape) not in self._declared:
            self._call(lambda life: life.declare(normal, shape))
            self._declared[normal, shape] = None
        return normal

    def _storable_key(self, key: Key) -> str:
        """One whose parts do not fit becomes one part, which is a gap if a watch could have taken it apart."""
        text = _text_of(key)
        if (in_parts := storable_parts(text)) is not None:
            return in_parts
        if text.count(",") < _MAX_WATCHED_PARTS:
            self._call(lambda life: life.mark_unrecorded())
        return storable(text).replace(",", ";")

    def _whole_note(self, note: str | None) -> str | None:
        try:
            added = self._context() if self._context else None
        except Exception as error:  # The change itself must not be lost.
            if is_handlers(error):
                raise
            added = f"no context: {type(error).__name__}"
        if added:
            note = str(added) if note is None else f"{added}: {note}"
        return None if note is None else storable(note)

    def _set(self, name: str, key: str | None, value: Value, note: str | None) -> None:
        text = None if note is None and self._context is None else self._whole_note(note)
        self._catch_up()
        self._call(lambda life: life.set(name, key, value, text))

    def _hold(self, hold: "Hold", begins: bool, note: str | None) -> None:
        flag, text = (hold._name, hold._key), self._whole_note(note)
        self._catch_up()
        self._call(lambda life: life.hold(flag, hold, begins, text))

    def _catch_up(self) -> None:
        """Records what must precede a change or a stamp."""
        if self._owed:
            make_up(self._owed)
        if self._hears_unseen:
            self._call(lambda life: life.accept_lost())

    def _mark_owing(self) -> None:
        """The call will be late, or never come. This needs little stack."""
        if life := self._lives.get(this_process()):
            life.mark_unrecorded()

    def _accept(self, stamp: bytes | None, link: Link | None) -> None:
        copy = bytes(stamp or b"")
        self._call(lambda life: life.accept(copy, link))

    def _give_up(self) -> None:
        [*self._lives.values()][-1].give_up()

    def _set_late(self, name: str, value: bool) -> None:
        if value or [*self._lives.values()][-1].has_true(name):
            self._give_up()

    def _new_hold(self, name: str) -> "Hold":
        return self._hold_type(self, name)

    def _late_stamp(self, unreadable: AnyStr) -> AnyStr:
        return unreadable if self.enabled else unreadable[:0]

    def _call(self, call: Callable[[Life], T]) -> T:
        while True:
            try:
                return call(self._lives.get(this_process()) or self._leave_parent())
            except Forked:
                pass  # A signal handler forked inside the call, which the child now makes for itself.

    def _leave_parent(self) -> Life:
        process = this_process()
        parent = [life for owner, life in self._lives.copy().items() if owner is not process][-1]
        child = Child(bequest_of(parent), self._declared, self._open_in_child) if self.enabled else parent
        return self._lives.setdefault(process, child)


class _Named(_Handle):
    def __init__(self, probe: Probe, name: str) -> None:
        self._probe = probe
        self._name = name


class Hold(_Named):
    """One thread's or task's claim on a flag, which is true while it has any. Use it in a with statement."""

    _key: str | None = None

    @sees_through(lambda hold, note=None: hold._probe._set_late(hold._name, False))
    def close(self, note: str | None = None) -> None:
        """Ends the hold, from any thread. A repeat does nothing."""
        self._probe._hold(self, False, note)

    def __enter__(self) -> "Hold":
        return self

    @sees_through(lambda hold, *_: hold._probe._set_late(hold._name, False))
    def __exit__(self, *_: object) -> None:
        self._probe._hold(self, False, None)

    @sees_through(
        lambda hold, *_, **__: hold._probe._give_up() or hold,
        lambda hold, *_, **__: hold._probe._hold(hold, False, None),
    )
    def _begin(self, note: str | None, *key: Key, ends_at_once: bool = False) -> "Hold":
        self._key = self._probe._storable_key(*key) if key else None
        self._probe._hold(self, True, note)
        if ends_at_once:
            self._probe._hold(self, False, None)
        return self


class Flag(_Named):
    """A named boolean. Setting the value that it has does nothing."""

    @sees_through(
        lambda flag, value, note=None: flag._probe._set_late(flag._name, value),
        lambda flag, value, note=None: value or flag._probe._set(flag._name, None, False, note),
    )
    def set(self, value: bool, note: str | None = None) -> None:
        self._probe._set(self._name, None, bool(value), note)

    def hold(self, note: str | None = None) -> Hold:
        """Keeps the flag true until the result is closed, whatever it is set to meanwhile."""
        return self._probe._new_hold(self._name)._begin(note)

    def mark(self, note: str | None = None) -> None:
        """Makes a hold that ends at once, so that TWICE counts every call."""
        self._probe._new_hold(self._name)._begin(note, ends_at_once=True)


class KeyedFlag(_Named):
    """A family of flags such as lock[17]. The number 17 is the key "17", which is not "017"."""

    @sees_through(
        lambda flag, key, value, note=None: flag._probe._set_late(flag._name, value),
        lambda flag, key, value, note=None: value
        or flag._probe._set(flag._name, flag._probe._storable_key(key), False, note),
    )
    def set(self, key: Key, value: bool, note: str | None = None) -> None:
        self._probe._set(self._name, self._probe._storable_key(key), bool(value), note)

    def hold(self, key: Key, note: str | None = None) -> Hold:
        """Keeps one flag true until the result is closed, whatever it is set to meanwhile."""
        return self._probe._new_hold(self._name)._begin(note, key)

    def mark(self, key: Key, note: str | None = None) -> None:
        """Makes a hold that ends at once, so that TWICE counts every call."""
        self._probe._new_hold(self._name)._begin(note, key, ends_at_once=True)


class Gauge(_Named):
    """A named whole number of 64 bits, with no value until it is set. Setting the value that it has does nothing."""

    @sees_through(lambda gauge, *_, **__: gauge._probe._give_up())
    def set(self, value: int, note: str | None = None) -> None:
        self._probe._set(self._name, None, _whole(value), note)

    @sees_through(lambda gauge: gauge._probe._set_late(gauge._name, False))
    def clear(self) -> None:
        """Leaves it with no value, so that no comparison with it holds."""
        self._probe._set(self._name, None, False, None)


class KeyedGauge(_Named):
    """A family of gauges such as checkpoint[orders], with keys as in KeyedFlag."""

    @sees_through(lambda gauge, *_, **__: gauge._probe._give_up())
    def set(self, key: Key, value: int, note: str | None = None) -> None:
        self._probe._set(self._name, self._probe._storable_key(key), _whole(value), note)

    @sees_through(lambda gauge, key: gauge._probe._set_late(gauge._name, False))
    def clear(self, key: Key) -> None:
        self._probe._set(self._name, self._probe._storable_key(key), False, None)


def key_of(*parts: Key) -> str:
    """A key with parts, which commas divide. A comma within a part becomes %2C."""
    return ",".join(re.sub("%(?=25|2C)", "%25", _text_of(part)).replace(",", "%2C") for part in parts)


def _text_of(key: Key) -> str:
    if isinstance(key, str):
        return key
    if isinstance(key, (bytes, bytearray, memoryview)):
        return bytes(key).decode(errors="surrogateescape")
    # A member of an enum of numbers equals its value, though str() gives its name.
    return str(key.value if isinstance(key, Enum) and key == key.value else key)


def _whole(value: int) -> tuple[int]:
    number = int(operator.index(value))
    if not -(1 << 63) <= number < 1 << 63:
        raise OverflowError(f"a gauge's value must fit in 64 bits with a sign, and {number} does not")
    return (number,)


class Channel(_Handle):
    """One end of an ordered, reliable connection, on which vector stamps carry only differences."""

    def __init__(self, probe: Probe, link: Link | None, process: object) -> None:
        self._probe = probe
        self._link = link
        self._process = process

    @survives_teardown(lambda channel, *_, **__: channel._probe._late_stamp(b"\xff"))
    def stamp(self) -> bytes:
        self._probe._catch_up()
        # A channel's differences build on the parent's clock, so a child sends whole stamps on it.
        return self._probe._call(lambda life: life.stamp(self._link if self._process is this_process() else None))

    @sees_through(
        lambda channel, *_, **__: channel._probe._give_up(), lambda channel, stamp: channel._probe.accept_lost()
    )
    def accept(self, stamp: bytes | None) -> None:
        self._probe._accept(stamp, self._link)
