"""A program's tests may replace the clocks of the `time` module. Its history keeps the machine's."""

import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

YEAR_SECONDS = 365 * 24 * 3600

# Like freezegun, it also replaces each module's own reference to a clock.
PROGRAM = """
import contextlib, sys, time
from unittest import mock

root, is_imported_first, frozen = sys.argv[1], sys.argv[2] == "True", int(sys.argv[3])
if is_imported_first:
    import cutwatch
fakes = {}
for name in "time", "monotonic", "perf_counter", "clock_gettime":
    fakes[id(getattr(time, name))] = mock.Mock(return_value=frozen)
    fakes[id(getattr(time, name + "_ns"))] = mock.Mock(return_value=frozen * 10**9)
for module in list(sys.modules.values()):
    if module is time or module.__name__.startswith("cutwatch"):
        vars(module).update({name: fakes[id(value)] for name, value in vars(module).items() if id(value) in fakes})

import cutwatch
for stamps in "direct", "direct", "vector", "vector":
    with cutwatch.open_probe("a", run=stamps, spool=root, stamps=stamps) as probe:
        probe.flag("up").set(True)
        probe.accept(probe.stamp())
print(sum(fake.call_count for fake in fakes.values()), cutwatch.opening._wall_micros())
"""


class MockedTimeTest(unittest.TestCase):
    def check(self, is_imported_first: bool) -> None:
        with tempfile.TemporaryDirectory() as root:
            before = time.time_ns() // 1000
            arguments = [root, str(is_imported_first), str(before // 10**6 + YEAR_SECONDS)]
            fake_readings, wall = map(int, subprocess.check_output([sys.executable, "-c", PROGRAM, *arguments]).split())
            self.assertTrue(list(Path(root).glob("*/*.spool")))
        self.assertEqual(fake_readings, 0)
        self.assertTrue(before <= wall <= time.time_ns() // 1000)

    def test_a_patch_after_the_import_is_not_read(self) -> None:
        self.check(is_imported_first=True)

    def test_a_patch_before_the_import_is_not_read(self) -> None:
        self.check(is_imported_first=False)
