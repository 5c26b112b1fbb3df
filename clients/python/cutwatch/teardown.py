"""Keeps calls from throwing in the last finalizers, by which time Python has set modules' globals to None."""

import functools
import sys
from collections.abc import Callable
from typing import Any, TypeVar, cast

Method = TypeVar("Method", bound=Callable[..., Any])


def survives_teardown(instead: Callable[..., object]) -> Callable[[Method], Method]:
    """If the method fails then, `instead` gets its arguments and gives its result. That must use no global."""
    is_finalizing, any_error = sys.is_finalizing, Exception

    def decorate(method: Method) -> Method:
        @functools.wraps(method)
        def call(self: object, *arguments: object, **named: object) -> object:
            try:
                return method(self, *arguments, **named)
            except any_error:
                if not is_finalizing():
                    raise
                return instead(self, *arguments, **named)

        return cast(Method, call)

    return decorate
