"""A probe that is opened after a fork has heard all that the probes which were open at the fork had."""

from typing import NamedTuple

from .atomic import this_process
from .probe import Probe


class _Origin(NamedTuple):
    process: object
    run: str
    kind: str


_open: dict[Probe, _Origin] = {}


def stamps(run: str, kind: str) -> list[bytes]:
    """Of the ancestors' probes that can be read in this run."""
    return [
        probe.stamp()
        for probe, origin in _open.copy().items()
        if origin.process is not this_process() and (origin.run, origin.kind) == (run, kind)
    ]


def note_open(probe: Probe, run: str, kind: str) -> None:
    _open[probe] = _Origin(this_process(), run, kind)


def note_close(probe: Probe) -> None:
    """A child may well close its parent's probe before it opens its own."""
    origin = _open.get(probe)
    if origin and origin.process is this_process():
        _open.pop(probe, None)
