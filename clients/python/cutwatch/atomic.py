"""Changes shared state in one step, with no lock.

Python can run a signal handler or a finalizer between any two of its instructions, and those may
call a probe, wait for a thread that does, fork or exit. So a call only drafts its effects, as calls
of built-in functions. Another built-in function then makes them all, and no Python code runs
meanwhile. A call that is interrupted has had no effect, and one that is overtaken starts again.

Without the interpreter's lock, other threads do run meanwhile. But the effects begin by taking the
turn and end by giving a new one, so every draft that may have seen a part of them starts again.
"""

import gc
import operator
import os
import sysconfig
from collections.abc import Callable
from functools import partial
from itertools import chain, compress
from typing import Any, Generic, TypeVar

from .own_errors import is_own

Step = partial[Any]
"""A built-in function with its arguments. It must not run Python code, wait or fail."""

T = TypeVar("T")


class Forked(Exception):
    """The state belongs to an ancestor of this process."""


_processes: dict[int, object] = {}
os.register_at_fork(after_in_child=_processes.clear)


def this_process() -> object:
    """An object that a forked child does not share, even if native code forked it."""
    return _processes.get(os.getpid()) or _processes.setdefault(os.getpid(), object())


def _nested(depth: int) -> list[Any]:
    return [_nested(depth - 1)] if depth else []


_call: Callable[[Step], object] = getattr(operator, "call", partial.__call__)
# It goes deeper than any step, so a RecursionError cannot come half-way.
_NEED_STACK = partial(operator.eq, _nested(6), _nested(6))
# Such a build collects only between instructions, and its threads would race for the collector's setting.
_FREE_THREADED = bool(sysconfig.get_config_var("Py_GIL_DISABLED"))

# These iterators never end, so they serve every commit. Nothing is allocated between reading the collector's setting
# and pausing it, so no finalizer can let another thread in.
_was_collecting: list[bool] = []
_pauses = zip(map(_was_collecting.append, iter(gc.isenabled, None)), iter(gc.disable, True))
_restorers = map((partial(gc.disable), partial(gc.enable)).__getitem__, iter(_was_collecting.pop, None))
_PAUSE_COLLECTOR = () if _FREE_THREADED else (partial(next, _pauses),)
_RESTORE_COLLECTOR = () if _FREE_THREADED else (partial(next, map(_call, _restorers)),)


class Versioned(Generic[T]):
    """A value that is replaced, never changed, and that stands for all that its steps change."""

    def __init__(self, value: T) -> None:
        self._process = this_process()
        still_here = partial(_processes.__getitem__, os.getpid())
        self._opening: tuple[Step, ...] = (_NEED_STACK, still_here, *_PAUSE_COLLECTOR)
        self._calls_if_overtaken = len(self._opening) + len(_RESTORE_COLLECTOR)
        self.version = value, {None: True}
        """The second is the turn. Whoever empties it may replace the value. Unlike a list's, its pop cannot fail."""

    def peek(self) -> T:
        return self.version[0]

    def update(self, draft: Callable[[T], tuple[T, list[Step]]]) -> None:
        """The draft gives the next value and the steps to it. It may be run again, so it must change nothing."""
        while True:
            if self._process is not this_process():
                raise Forked
            value, turn = self.version
            try:
                following, steps = draft(value)
            except (LookupError, RuntimeError, ValueError) as error:
                if turn or not is_own(error):
                    raise
                continue  # What it read was changing.
            if self.commit(turn, following, steps) if steps else turn:
                return

    def commit(self, turn: dict[None, bool], following: T, steps: list[Step]) -> bool:
        """False if overtaken or forked. The iterators are lazy, so the turn is read within the one step."""
        steps.append(partial(setattr, self, "version", (following, {None: True})))
        effects = chain.from_iterable(compress((steps,), map(turn.pop, (None,), (False,))))
        try:
            return len([*map(_call, chain(self._opening, effects, _RESTORE_COLLECTOR))]) > self._calls_if_overtaken
        except KeyError as error:
            if not is_own(error):
                raise
            return False
