"""Tells the probe's own errors from those of a signal handler, which can surface anywhere and are the application's."""

import sys
import traceback
from contextlib import suppress
from types import TracebackType


def is_own(error: BaseException) -> bool:
    """Whether it has come, to where it was caught, through this package and the standard library alone."""
    if isinstance(error, OSError) and error.filename is not None:
        return True  # A library of green threads may have wrapped the system call.
    modules = (str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_tb(error.__traceback__))
    return all(each.startswith(f"{__package__}.") or each.split(".")[0] in sys.stdlib_module_names for each in modules)


class suppress_own(suppress):
    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> bool:
        return error is not None and is_own(error) and super().__exit__(kind, error, trace)
