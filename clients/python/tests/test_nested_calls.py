"""Calls that Python starts while another is under way: from finalizers and signal handlers."""

import gc
import itertools
import os
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Any
from unittest import mock

from cutwatch import open_probe
from cutwatch.recorder import Recorder

UNREADABLE = b"\xff"

FROZEN_DAEMON = """
import cutwatch, sys, threading
flag = cutwatch.open_probe("b", run="r", spool=sys.argv[1]).flag("x")
class Holder:
    def __del__(self, set=flag.set):
        set(True)
sys.modules["holder"] = Holder()
inside = threading.Event()
def freeze(frame, event, _):
    if frame.f_code.co_name == "_committing":
        inside.set()
        threading.Event().wait()
threading.Thread(target=lambda: sys.settrace(freeze) or flag.set(True), daemon=True).start()
inside.wait()
"""


def direct_time(stamp: bytes) -> int:
    return int.from_bytes(stamp[6:8], "little") % (1 << 13) // 2


def interrupt(call: Callable[[], object], handler: Callable[[], object], line: int) -> bool:
    """Runs the handler, as Python would a signal's, before that line of the call. False if it has fewer."""
    lines = itertools.count()

    def trace(_frame: FrameType, event: str, _argument: object) -> Any:
        if event == "line" and next(lines) == line:
            handler()
        return trace

    sys.settrace(trace)
    try:
        call()
    finally:
        sys.settrace(None)
    return next(lines) > line


def at_each_line(call: Callable[[], object], handler: Callable[[], object]) -> Iterator[int]:
    """Makes the call again and again, and yields after each how often the handler has run."""
    for line in itertools.count():
        with suppress(KeyboardInterrupt):
            if not interrupt(call, handler, line):
                assert line > 0
                return
        yield line + 1


class NestedCallsTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.root = directory.name
        self.probe = open_probe("a", run="r", spool=self.root, stamps="direct")
        self.addCleanup(self.probe.close)
        signal.alarm(60)  # Turns a deadlock into a failure.
        self.addCleanup(signal.alarm, 0)

    def is_timing(self) -> bool:
        (spool,) = Path(self.root).glob("*/*.spool")
        commit, _, timing = struct.unpack_from("<QQQ", spool.read_bytes(), 64)
        return bool(timing > commit // 2)

    def test_a_call_that_has_read_the_clock_says_so(self) -> None:
        flag = self.probe.flag("up")
        marked = []

        def clock() -> int:
            marked.append(self.is_timing())
            return 0

        for value in True, True, False:
            with mock.patch("cutwatch.real_time.wall_nanos", clock):
                flag.set(value)
            self.assertFalse(self.is_timing())
        self.assertEqual(marked, [True, True])

    def test_a_call_that_is_cut_short_holds_back_no_sighting(self) -> None:
        lock, keys = self.probe.keyed_flag("lock"), itertools.count()

        def press_ctrl_c() -> None:
            raise KeyboardInterrupt

        for _ in at_each_line(lambda: lock.set(next(keys), True), press_ctrl_c):
            self.assertFalse(self.is_timing())

    def test_no_python_code_runs_inside_the_step_though_locks_are_patched(self) -> None:
        paused = []

        class GreenLock:
            def acquire(self) -> None:
                paused.append(not gc.isenabled())

            release = acquire

        with mock.patch("threading.Lock", GreenLock), mock.patch("_thread.allocate_lock", GreenLock):
            with mock.patch("threading.RLock", GreenLock), open_probe("b", run="r", spool=self.root) as probe:
                probe.flag("x").set(True)
        self.assertEqual(self.committed("b"), (1, False))
        self.assertNotIn(True, paused)

    def test_a_finalizer_can_lower_a_flag_and_tell_of_it(self) -> None:
        lock = self.probe.keyed_flag("lock")
        stamps = []

        def hold(key: int, _cycle: list[object]) -> Iterator[None]:
            lock.set(key, True)
            try:
                yield
            finally:
                lock.set(key, False)
                stamps.append(self.probe.stamp())

        self.addCleanup(gc.set_threshold, *gc.get_threshold())
        for key in range(2000):
            gc.set_threshold(1 + key % 20)
            cycle: list[Any] = []
            cycle.append(hold(key, cycle))
            next(cycle[0])
        del cycle
        gc.collect()

        self.assertEqual(len(stamps), 2000)
        self.assertNotIn(UNREADABLE, stamps)
        self.assertEqual(direct_time(self.probe.stamp()), 4000)

    def test_the_collector_is_left_as_it_was(self) -> None:
        self.probe.stamp()
        self.assertTrue(gc.isenabled())
        self.addCleanup(gc.enable)
        gc.disable()
        self.probe.stamp()
        self.assertFalse(gc.isenabled())

    def test_the_collector_stays_as_it_is_set_during_a_call(self) -> None:
        flag, keys = self.probe.keyed_flag("lock"), itertools.count()
        self.addCleanup(gc.enable)
        for before, during in (gc.disable, gc.enable), (gc.enable, gc.disable):
            before()
            for _ in at_each_line(lambda: flag.set(next(keys), True), during):
                self.assertEqual(gc.isenabled(), during is gc.enable)
                before()

    def test_what_a_handler_raises_reaches_the_application_and_is_no_damage(self) -> None:
        lock, keys = self.probe.keyed_flag("lock"), itertools.count()
        with open_probe("b", run="r", spool=self.root, stamps="direct") as sender:
            stamp = sender.stamp_text()
        calls = (lambda: lock.set(next(keys), True)), (lambda: self.probe.accept_text(stamp))
        for call, kind in itertools.product(calls, (RuntimeError, ValueError, KeyError, TimeoutError)):
            raised: list[int] = []

            def overtake_and_raise() -> None:
                lock.set(next(keys), True)
                raised.append(line)
                raise kind

            caught = []
            for line in itertools.count():
                try:
                    if not interrupt(call, overtake_and_raise, line):
                        break
                except kind:
                    caught.append(line)
            self.assertTrue(raised)
            self.assertEqual(caught, raised)
        self.assertEqual(self.probe.stamp()[6] & 1, 0, "the stamp should be untainted")

    def test_a_handlers_timeout_is_not_taken_for_a_full_disk(self) -> None:
        lock = self.probe.keyed_flag("lock")

        def time_out(*_: object) -> None:
            raise TimeoutError

        with mock.patch("os.open", time_out), self.assertRaises(TimeoutError):
            for key in range(1000):
                lock.set(key, True, note="x" * 1000)
        self.assertFalse(self.committed()[1])

    def committed(self, process: str = "a") -> tuple[int, bool]:
        """The position that a sealer would find, and whether it is in a gap."""
        spools = (path.read_bytes() for path in Path(self.root).glob("*.run/*.spool"))
        (header,) = (each for each in spools if each[1028:1029] == process.encode() and not each[56])
        state = 128 + 32 * (header[64] & 1)
        return int.from_bytes(header[state + 8 : state + 16], "little"), bool(header[state + 24] & 1)

    def test_a_handlers_change_is_in_the_spool_and_in_its_stamp_before_it_returns(self) -> None:
        lock, keys = self.probe.keyed_flag("lock"), itertools.count()

        def change_and_tell() -> None:
            before, _ = self.committed()
            lock.set(next(keys), True)
            self.assertEqual(self.committed(), (before + 1, False))
            self.assertEqual(direct_time(self.probe.stamp()), before + 1)

        for _ in at_each_line(lambda: lock.set(next(keys), True), change_and_tell):
            pass
        for _ in at_each_line(self.probe.stamp, change_and_tell):
            pass
        self.assertEqual(self.committed(), (next(keys), False))

    def test_a_handler_can_wait_for_a_thread_that_calls_the_probe(self) -> None:
        for probe in self.probe, open_probe("a", run=""):
            lock, keys = probe.keyed_flag("lock"), itertools.count()

            def change() -> None:
                lock.set(next(keys), True)

            def join_worker() -> None:
                worker = threading.Thread(target=change, daemon=True)
                worker.start()
                worker.join(30)
                self.assertFalse(worker.is_alive())

            for _ in at_each_line(change, join_worker):
                pass

    def test_threads_that_race_for_a_step_all_get_theirs(self) -> None:
        """It is a free-threaded interpreter that makes them meet within one."""
        lock = self.probe.keyed_flag("lock")

        def flip(key: int) -> None:
            for change in range(4_000):
                lock.set(key, change % 2 == 0)

        with ThreadPoolExecutor(4) as threads:
            list(threads.map(flip, range(4)))

        self.assertEqual(self.committed("a"), (16_000, False))
        self.assertTrue(gc.isenabled())

    def test_a_history_goes_on_whole_after_a_keyboard_interrupt_anywhere(self) -> None:
        def press_ctrl_c() -> None:
            raise KeyboardInterrupt

        for name, stamps in ("d", "direct"), ("v", "vector"):
            with open_probe(name, run="r", spool=self.root, stamps=stamps) as probe:
                flag = probe.flag("x")
                for count in at_each_line(lambda: flag.set(True), press_ctrl_c):
                    flag.set(True)
                    flag.set(False)
                    self.assertEqual(self.committed(name), (2 * count, False))
                    self.assertNotEqual(probe.stamp(), UNREADABLE)

    def test_a_lowering_is_recorded_though_an_interrupt_cuts_it_short(self) -> None:
        flag = self.probe.flag("x")
        flag.set(True)
        with mock.patch("cutwatch.real_time.wall_nanos", side_effect=[KeyboardInterrupt, 0]):
            self.assertRaises(KeyboardInterrupt, flag.set, False)
        self.assertEqual(self.committed(), (2, False))

    def test_a_handler_can_fork_anywhere(self) -> None:
        lock, keys, parent = self.probe.keyed_flag("lock"), itertools.count(), os.getpid()

        def fork() -> None:
            if sys._getframe(2).f_code is not change.__code__ and (child := os.fork()):
                self.assertEqual(os.waitpid(child, 0)[1], 0)

        def change() -> None:
            status = 1
            try:
                lock.set(next(keys), True)
                status = 0
            finally:
                if os.getpid() != parent:
                    os._exit(status)

        for count in at_each_line(change, fork):
            self.assertEqual(self.committed(), (count, False))

    def test_a_history_is_sound_after_a_recursion_error_anywhere(self) -> None:
        lock = self.probe.keyed_flag("lock")

        def descend(depth: int) -> None:
            with suppress(RecursionError):
                descend(depth + 1)
            with suppress(RecursionError):
                lock.set(depth, True)

        descend(0)
        for depth in range(sys.getrecursionlimit()):
            lock.set(depth, True)
        self.assertEqual(self.committed(), (sys.getrecursionlimit(), False))

    def test_the_interpreter_exits_though_a_daemon_thread_is_inside_a_call(self) -> None:
        self.assertEqual(subprocess.run([sys.executable, "-c", FROZEN_DAEMON, self.root], timeout=50).returncode, 0)
        self.assertEqual(self.committed("b"), (1, False), "the finalizer's change should be recorded")


class NestedDraftsTest(NestedCallsTest):
    """The same for calls that go the general way."""

    def setUp(self) -> None:
        with mock.patch("cutwatch.opening.DirectRecorder", Recorder):
            super().setUp()
