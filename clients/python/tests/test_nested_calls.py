"""Calls that Python starts while another is under way: from finalizers and signal handlers."""

import gc
import signal
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Iterator
from typing import Any
from unittest import mock

from cutwatch import open_probe
from cutwatch.recorder import Recorder

UNREADABLE = b"\xff"

FROZEN_DAEMON = """
import cutwatch, sys, threading
from cutwatch.calls import CALLS
flag = cutwatch.open_probe("b", run="r", spool=sys.argv[1]).flag("x")
class Holder:
    def __del__(self, set=flag.set):
        set(True)
sys.holder = Holder()
inside = threading.Event()
threading.Thread(target=CALLS.run, args=(lambda: inside.set() or threading.Event().wait(),), daemon=True).start()
inside.wait()
"""


def direct_time(stamp: bytes) -> int:
    return int.from_bytes(stamp[6:8], "little") % (1 << 13) // 2


class NestedCallsTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.root = directory.name
        self.probe = open_probe("a", run="r", spool=self.root, stamps="direct")
        self.addCleanup(self.probe.close)
        signal.alarm(60)  # Turns a deadlock into a failure.
        self.addCleanup(signal.alarm, 0)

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

    def test_a_signal_handlers_change_follows_the_call_that_it_interrupted(self) -> None:
        flag = self.probe.flag("x")
        stamps = []
        real_set = Recorder.set

        def lower(*_: object) -> None:
            flag.set(False)
            stamps.append(self.probe.stamp())

        def interrupted_set(recorder: Recorder, name: str, key: str | None, value: bool, note: str | None) -> None:
            if value:
                signal.raise_signal(signal.SIGUSR1)
            real_set(recorder, name, key, value, note)

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, lower))
        with mock.patch.object(Recorder, "set", interrupted_set):
            flag.set(True)

        self.assertEqual(stamps, [UNREADABLE])
        self.assertEqual(direct_time(self.probe.stamp()), 2)

    def test_the_interpreter_exits_though_a_daemon_thread_is_inside_a_call(self) -> None:
        self.assertEqual(subprocess.run([sys.executable, "-c", FROZEN_DAEMON, self.root], timeout=50).returncode, 0)
