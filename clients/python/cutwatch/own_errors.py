"""Tells the probe's own errors from those of a signal handler, which can surface anywhere and are the application's."""

import signal
import sys
import traceback
from contextlib import suppress
from types import FrameType, TracebackType


def is_own(error: BaseException) -> bool:
    """Whether it has come, to where it was caught, through this package and the standard library alone."""
    if isinstance(error, OSError) and error.filename is not None:
        return True  # A library of green threads may have wrapped the system call.
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_tb(error.__traceback__))
    return all(each.startswith(f"{__package__}.") or each.split(".")[0] in sys.stdlib_module_names for each in modules)


def is_interruption(error: BaseException) -> bool:
    """Whether it says nothing about the call that it ended, which may succeed another time."""
    return isinstance(error, (RecursionError, MemoryError)) or not isinstance(error, Exception) or is_handlers(error)


def is_handlers(error: BaseException) -> bool:
    """Whether it has come from a signal handler, even through the application's own code."""
    return any(_is_handler(frame) for frame, _ in traceback.walk_tb(error.__traceback__))


def _is_handler(frame: FrameType) -> bool:
    """A handler is given the frame that it interrupts. It may have dropped that, or else its registration."""
    given = [each for value in frame.f_locals.values() for each in (value if type(value) is tuple else (value,))]
    if frame.f_back is not None and any(each is frame.f_back for each in given):
        return True
    handlers = (getattr(each, "func", each) for each in map(signal.getsignal, signal.valid_signals()))
    return any(getattr(each, "__code__", None) is frame.f_code for each in handlers)


class suppress_own(suppress):
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> bool:
        return error is not None and is_own(error) and super().__exit__(kind, error, trace)
