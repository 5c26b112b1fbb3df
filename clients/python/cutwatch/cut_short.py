"""Sees that what a call was to end has ended, though a signal handler's exception or a lack of stack cut it short."""

import functools
import sys
from collections.abc import Callable
from typing import Any, cast

from .own_errors import is_interruption
from .teardown import Method

Owed = tuple[Callable[..., object], tuple[object, ...], dict[str, object]]
"""A call that is still to be made, with its arguments."""


def sees_through(
    instead: Callable[..., object], finish: Callable[..., object] | None = None
) -> Callable[[Method], Method]:
    """As survives_teardown. On any other failure, `finish` gets the method's arguments, or else it is run again.

    If that is interrupted too, the probe owes the call, and makes it before its next change or stamp.
    """
    is_finalizing, any_error = sys.is_finalizing, BaseException

    def decorate(method: Method) -> Method:
        again = finish or method

        @functools.wraps(method)
        def call(self: Any, *arguments: object, **named: object) -> object:
            try:
                return method(self, *arguments, **named)
            except any_error:
                try:
                    if is_finalizing():
                        return instead(self, *arguments, **named)
                    again(self, *arguments, **named)
                except any_error as second:
                    # It comes first, since any call can fail here.
                    self._probe._owed[token := lambda: None] = again, (self, *arguments), named
                    if is_interruption(second):
                        self._probe._mark_owing()
                        raise
                    self._probe._owed.pop(token, None)
                raise

        return cast(Method, call)

    return decorate


def make_up(owed: dict[object, Owed]) -> None:
    """It takes them all first, since each call would otherwise make up the later ones before itself."""
    taken = owed.copy()
    try:
        for token in list(taken):
            if not owed.pop(token, None):
                del taken[token]  # Another thread has it.
        for token, (call, arguments, named) in list(taken.items()):
            try:
                call(*arguments, **named)
            except Exception as error:
                if is_interruption(error):  # Or else its arguments were bad, and its caller has had an exception.
                    raise
            del taken[token]
    finally:
        owed |= taken
