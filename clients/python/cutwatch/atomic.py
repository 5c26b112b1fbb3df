"""Changes shared state in one step, with no lock.

Python can run a signal handler or a finalizer between any two of its instructions, and those may
call a probe, wait for a thread that does, fork or exit. So a call only drafts its effects, as calls
of built-in functions. Another built-in function then makes them all, and no Python code runs
meanwhile. A call that is interrupted has had no effect, and one that is overtaken starts again.
"""

import gc
import operator
import os
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, TypeVar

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


# It goes deeper than any step, so a RecursionError cannot come half-way.
_NEED_STACK = partial(operator.eq, _nested(6), _nested(6))
_PAUSE_COLLECTOR, _RESUME_COLLECTOR = partial(gc.disable), partial(gc.enable)


class Versioned(Generic[T]):
    """A value that is replaced, never changed, and that stands for all that its steps change."""

    def __init__(self, value: T) -> None:
        self._process = this_process()
        self._still_here = partial(_processes.__getitem__, os.getpid())
        # Whoever empties the list has the right to replace the value.
        self._version = value, [None]

    def peek(self) -> T:
        return self._version[0]

    def update(self, draft: Callable[[T], tuple[T, list[Step]]]) -> None:
        """The draft gives the next value and the steps to it. It may be run again, so it must change nothing."""
        while True:
            if self._process is not this_process():
                raise Forked
            value, turn = self._version
            try:
                following, steps = draft(value)
            except (LookupError, RuntimeError, ValueError):
                if turn:
                    raise
                continue  # What it read was changing.
            if self._commit(turn, following, steps) if steps else turn:
                return

    def _commit(self, turn: list[None], following: T, steps: list[Step]) -> bool:
        collecting = gc.isenabled()
        checks = [_NEED_STACK, self._still_here, partial(turn.__getitem__, 0), _PAUSE_COLLECTOR, partial(turn.pop)]
        ending = [partial(setattr, self, "_version", (following, [None])), *[_RESUME_COLLECTOR] * collecting]
        try:
            deque(map(partial.__call__, checks + steps + ending), maxlen=0)
            return True
        except LookupError:
            if collecting:
                gc.enable()
            return False
