"""A probe that is opened after a fork has heard all that its ancestors' probes had by then."""

from collections.abc import Callable
from typing import NamedTuple

from .atomic import this_process
from .probe import Probe
from .recorder import Trace
from .stamps import UNREADABLE


class Origin(NamedTuple):
    process: object
    run: str
    kind: str
    name: str


_open: dict[Probe, tuple[Origin, Trace | None]] = {}
_closed: dict[Origin, tuple[Trace, bytes]] = {}


def stamps(heir: Origin, is_in_spool: Callable[[str, int], bool]) -> list[bytes]:
    """Of the ancestors' probes that can be read in this run.

    A closed one whose name and history the spool does not have was of an earlier run of this name.
    """

    def is_forebear(origin: Origin) -> bool:
        return origin.process is not heir.process and (origin.run, origin.kind) == (heir.run, heir.kind)

    found = [probe.stamp() for probe, (origin, _) in _open.copy().items() if is_forebear(origin)]
    for origin, (trace, last) in _closed.copy().items():
        if is_forebear(origin) and is_in_spool(origin.name, trace.history):
            found.append(UNREADABLE if trace.clock_lost else last)
    return found


def note_open(probe: Probe, origin: Origin, trace: Trace | None) -> None:
    _open[probe] = origin, trace


def note_close(probe: Probe) -> None:
    """A child may well close its parent's probe before it opens its own."""
    origin, trace = _open.get(probe, (None, None))
    if origin and origin.process is this_process():
        if trace:
            _closed[origin] = trace, probe.stamp()
        _open.pop(probe, None)
