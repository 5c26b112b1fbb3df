"""Tells the probe's own errors from those of a signal handler, which can surface anywhere and are the application's."""

import inspect
import signal
import sys
import traceback
from contextlib import suppress
from types import FrameType, TracebackType

_EVENTS = ("call", "line", "return", "exception", "opcode")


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
    if _has_a_handlers_arguments(frame):
        return True
    handlers = (getattr(each, "func", each) for each in map(signal.getsignal, signal.valid_signals()))
    return any(getattr(each, "__code__", None) is frame.f_code for each in handlers)


def _has_a_handlers_arguments(frame: FrameType) -> bool:
    """Its caller's frame, after a signal's number (which it may have deleted) or before a tracer's event."""
    _, rest_name, _, values = inspect.getargvalues(frame)
    given = [values.get(name, 0) for name in frame.f_code.co_varnames[: frame.f_code.co_argcount]]
    if rest_name is not None and type(values.get(rest_name)) is tuple:
        given += values[rest_name]
    caller = frame.f_back
    # Not isinstance, which would run the code of a lazy proxy.
    return caller is not None and any(
        (issubclass(type(first), int) and second is caller)
        or (first is caller and type(second) is str and second in _EVENTS)
        for first, second in (given[at : at + 2] for at in range(len(given) - 1))
    )


class suppress_own(suppress):
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> bool:
        return error is not None and is_own(error) and super().__exit__(kind, error, trace)
