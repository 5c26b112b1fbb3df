"""A probe that is opened after a fork has heard all that its ancestors' probes had by then."""

from typing import NamedTuple

from .atomic import this_process
from .probe import Probe


class Origin(NamedTuple):
    process: object
    run: str
    kind: str
    name: str
    spool: object
    """Tells the run from an earlier one of its name, whose closed probes have nothing to pass on."""


_open: dict[Probe, Origin] = {}
_last_stamps: dict[Origin, bytes] = {}


def stamps(heir: Origin) -> list[bytes]:
    """Of the ancestors' probes that can be read in this run."""

    def is_forebear(origin: Origin) -> bool:
        return origin.process is not heir.process and (origin.run, origin.kind) == (heir.run, heir.kind)

    found = [probe.stamp() for probe, origin in _open.copy().items() if is_forebear(origin)]
    for origin, last in _last_stamps.copy().items():
        if is_forebear(origin) and origin.spool == heir.spool:
            found.append(last)
    return found


def note_open(probe: Probe, origin: Origin) -> None:
    _open[probe] = origin


def note_close(probe: Probe) -> None:
    """A child may well close its parent's probe before it opens its own."""
    origin = _open.get(probe)
    if origin and origin.process is this_process():
        _last_stamps[origin] = probe.stamp()
        _open.pop(probe, None)
