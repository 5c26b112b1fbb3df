"""What a call was to end stays ended, wherever an exception cuts it short."""

import itertools
import signal
import sys
import unittest
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from types import FrameType
from typing import Any

from cutwatch import Probe
from test_vectors import Process


def time_out_at(step: int, call: Callable[[], object]) -> bool:
    """Raises before that instruction of those that the call's first function leads to. False if there are fewer."""
    steps, caller = itertools.count(), sys._getframe()

    def trace(frame: FrameType, _event: str, _argument: object) -> Any:
        frame.f_trace_opcodes = True
        if frame.f_back is not caller and frame.f_code.co_name != "call" and next(steps) == step:
            raise TimeoutError
        return trace

    sys.settrace(trace)
    try:
        call()
    except TimeoutError:
        return True
    finally:
        sys.settrace(None)
    assert next(steps) <= step, "the exception should reach the caller"
    return False


class CutShortTest(unittest.TestCase):
    def setUp(self) -> None:
        self.process = Process("a", "demo", "direct", "1", "0")
        self.probe = self.process.probe

    def assert_ends(self, prepare: Callable[[], Callable[[], object]]) -> None:
        step = 0
        while time_out_at(step, prepare()):
            self.assertFalse(self.process.recorder.true_flags(), f"after step {step}")
            step += 1
        self.assertGreater(step, 100)
        self.assertFalse(self.process.sink.unrecorded)

    def test_a_lowering_happens(self) -> None:
        flag, lock = self.probe.flag("up"), self.probe.keyed_flag("lock")
        self.assert_ends(after(partial(flag.set, True), partial(flag.set, value=False)))
        self.assert_ends(after(partial(lock.set, "é,1", True), partial(lock.set, "é,1", False, "why")))

    def test_a_gauge_is_cleared(self) -> None:
        gauge, keyed = self.probe.gauge("n"), self.probe.keyed_gauge("n")
        self.assert_ends(after(partial(gauge.set, 1), gauge.clear))
        self.assert_ends(after(partial(keyed.set, 7, 1), partial(keyed.clear, 7)))

    def test_a_hold_is_closed(self) -> None:
        lock = self.probe.keyed_flag("lock")
        self.assert_ends(lambda: lock.hold(7).close)
        self.assert_ends(lambda: partial(lock.hold(7).__exit__, None, None, None))

    def test_no_hold_outlives_a_call_that_gave_no_handle(self) -> None:
        flag, lock = self.probe.flag("up"), self.probe.keyed_flag("lock")
        self.assert_ends(lambda: flag.mark)
        self.assert_ends(lambda: partial(lock.mark, 7))
        self.assert_ends(lambda: partial(lock.hold, 7))

    def test_holds_end_though_the_stack_runs_out(self) -> None:
        parsing = self.probe.flag("parsing")

        def parse() -> None:
            with parsing.hold():
                parse()

        self.assertRaises(RecursionError, parse)
        self.assertFalse(self.process.recorder.true_flags())

    def test_a_lowering_that_lacks_stack_is_made_before_the_next_stamp_and_is_a_gap(self) -> None:
        flag = self.probe.flag("up")
        flag.set(True)

        def descend() -> int:
            height = 0
            with suppress(RecursionError):
                height = descend() + 1
                if height == 4:
                    flag.set(False)
            return height

        descend()
        self.assertTrue(self.process.sink.unrecorded)
        self.probe.stamp()
        self.assertFalse(self.process.recorder.true_flags())

    def test_a_bad_argument_harms_no_later_call(self) -> None:
        gauge = self.probe.gauge("n")
        self.assertRaises(TypeError, gauge.set, 1.5)
        self.assertRaises(TypeError, gauge.set)
        gauge.set(1)
        self.assertFalse(self.process.sink.unrecorded)

    def test_a_handlers_exception_passes_through_the_context(self) -> None:
        def once(*_: object) -> None:
            signal.signal(signal.SIGUSR1, signal.SIG_IGN)
            raise TimeoutError

        def tidy(number: int, frame: object) -> None:
            del number, frame
            raise TimeoutError

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.getsignal(signal.SIGUSR1))
        flag = Probe(self.process.recorder, context=lambda: signal.raise_signal(signal.SIGUSR1)).flag("up")
        handlers: list[Callable[..., None]] = [once, tidy]
        for handler in handlers:
            signal.signal(signal.SIGUSR1, partial(handler))
            self.assertRaises(TimeoutError, flag.set, True)

    def test_a_context_that_looks_at_frames_is_no_handler(self) -> None:
        def keeps_its_caller() -> str:
            caller = sys._getframe(1)
            raise LookupError(caller.f_lineno)

        def describe(label: str, frame: FrameType) -> str:
            raise LookupError(label, frame.f_lineno)

        for context in (keeps_its_caller, lambda: describe("at", sys._getframe())):
            flag = Probe(self.process.recorder, context=context).flag("up")
            flag.set(True)
            self.assertTrue(self.process.recorder.true_flags())
            flag.set(False)


def after(first: Callable[[], object], call: Callable[[], object]) -> Callable[[], Callable[[], object]]:
    return lambda: (first(), call)[1]
