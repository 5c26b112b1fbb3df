"""The probe's edges. PythonProbeTest, in Java, holds its spools to the real reader."""

import copy
import enum
import gc
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import Any
from unittest import mock

from cutwatch import Probe, open_probe, spool_layout
from cutwatch.spool_file import SpoolFile
from cutwatch.spool_layout import UNRECORDED

UNREADABLE = b"\xff"


def time_of(probe: Probe) -> int:
    return int.from_bytes(probe.stamp()[6:8], "little") % (1 << 13) // 2


def is_tainted(probe: Probe) -> bool:
    return bool(probe.stamp()[6] & 1)


class ProbeTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.root = Path(directory.name) / "spool"

    def open(self, process: str, stamps: str = "direct") -> Probe:
        probe = open_probe(process, run="../a run", spool=self.root, stamps=stamps)
        self.addCleanup(probe.close)
        return probe

    def histories(self) -> list[Path]:
        return list(self.root.glob("*.run/*.spool"))

    def test_the_context_goes_before_each_note_and_its_failure_loses_no_change(self) -> None:
        traces = iter(["trace-1", "trace-2", "trace-3"])
        with open_probe("a", run="r", spool=self.root, context=lambda: next(traces)) as probe:
            probe.flag("leader").set(True)
            probe.keyed_flag("lock").hold(7, "taken").close("let go")
            probe.flag("leader").set(False, "deposed")
        for note in (b"trace-1", b"trace-2: taken", b"trace-3: let go", b"no context: StopIteration: deposed"):
            self.assertIn(note, self.histories()[0].read_bytes())

    def test_a_context_that_fails_beside_a_lazy_proxy_loses_no_change(self) -> None:
        class Lazy:
            def __getattribute__(self, name: str) -> str:
                raise LookupError(name)

        with open_probe("a", run="r", spool=self.root, context=lambda: Lazy().user) as probe:
            probe.flag("leader").set(True, "elected")
        self.assertIn(b"no context: LookupError: elected", self.histories()[0].read_bytes())

    def test_after_a_partial_stamp_a_doubt_precedes_each_change_and_stamp(self) -> None:
        probe = self.open("b")
        probe.accept_text(self.open("a").stamp_text() + "~")
        self.assertEqual([time_of(probe), time_of(probe)], [1, 2])
        probe.flag("x").set(True)
        self.assertEqual(time_of(probe), 5)
        self.assertTrue(is_tainted(probe))
        probe.close()
        restarted = self.open("b")
        self.assertEqual([time_of(probe), time_of(restarted), time_of(restarted)], [7, 10, 10])

    def test_a_partial_stamp_of_another_run_is_no_doubt(self) -> None:
        probe = self.open("b")
        with open_probe("a", run="another", spool=self.root) as stranger:
            probe.accept_text(stranger.stamp_text() + "~")
        self.assertFalse(is_tainted(probe))

    def test_it_marks_a_new_history_where_a_shipper_has_asked(self) -> None:
        self.open("a")
        (earlier,) = self.histories()
        (self.root / "unshipped").mkdir()
        self.open("b")
        (later,) = set(self.histories()) - {earlier}
        marks = [mark.relative_to(self.root).parts for mark in self.root.glob("unshipped/*/*")]
        self.assertEqual(marks, [("unshipped", later.parent.stem, later.stem + ".0")])

    def test_the_mark_of_a_restart_replaces_that_of_the_life_before(self) -> None:
        (self.root / "unshipped").mkdir(parents=True)
        self.open("a").close()
        self.open("a").close()
        (history,) = self.histories()
        length = int.from_bytes(history.read_bytes()[64:72], "little") // 2
        self.open("a")
        self.assertEqual([mark.name for mark in self.root.glob("unshipped/*/*")], [f"{history.stem}.{length}"])

    def test_it_leaves_no_zeros_in_place_of_a_backlog_that_was_truncated(self) -> None:
        flag = self.open("a").flag("x")
        (history,) = self.histories()
        backlog = Path(f"{history}.0")
        for change in range(500):
            flag.set(change % 2 == 0, "n" * 900)
        self.assertGreater(backlog.stat().st_size, 0)
        backlog.write_bytes(b"")
        for change in range(500):
            flag.set(change % 2 == 0, "n" * 900)
        self.assertEqual(backlog.stat().st_size, 0)

    def test_a_restart_with_no_room_leaves_a_gap_and_starts_a_tainted_history(self) -> None:
        def work() -> None:
            with self.open("a") as probe:
                for change in range(500):
                    probe.flag("x").set(change % 2 == 0, "n" * 900)

        work()
        (history,) = self.histories()
        Path(f"{history}.0").unlink()
        work()
        for _ in range(100):
            work()
        self.assertTrue(is_tainted(self.open("a")))
        self.assertEqual(len(self.histories()), 2)
        self.assertEqual(history.read_bytes()[UNRECORDED], 1)

    def test_with_no_run_it_does_nothing(self) -> None:
        with open_probe("a", run="", spool=self.root) as probe:
            probe.flag("x").set(True)
            probe.accept(b"anything")
            self.assertEqual((probe.enabled, probe.stamp(), probe.stamp_text()), (False, b"", ""))
        self.assertFalse(self.root.exists())

    def test_a_copy_of_an_object_shares_its_flags_and_its_probe(self) -> None:
        probe = self.open("a")
        held = [probe, probe.flag("x"), probe.keyed_flag("y"), probe.channel()]
        self.assertEqual(copy.deepcopy(held), held)
        self.assertEqual([copy.copy(each) for each in held], held)

    def test_a_text_stamp_may_come_as_bytes(self) -> None:
        sender, receiver = self.open("a"), self.open("b")
        sender.flag("x").set(True)
        receiver.accept_text(sender.stamp_text().encode())
        self.assertEqual((time_of(receiver), is_tainted(receiver)), (2, False))
        receiver.accept_text(b"\xff\xfe")
        self.assertTrue(is_tainted(receiver))

    def test_bad_settings_are_refused(self) -> None:
        self.assertRaisesRegex(ValueError, "vector or direct", self.open, "a", "both")
        self.assertRaisesRegex(ValueError, "process's name", self.open, "")
        with mock.patch.dict(os.environ, CUTWATCH_SPOOL_LIMIT="1k"):
            self.assertRaisesRegex(ValueError, "not 1024", self.open, "a")

    def test_files_are_private(self) -> None:
        flag = self.open("a").flag("x")
        for step in range(150_000):
            flag.set(step % 2 == 0)
        self.assertTrue(list(self.root.glob("*.run/*.spool.0")))
        for path in [self.root, *self.root.rglob("*")]:
            self.assertEqual(path.stat().st_mode & 0o077, 0, path)

    def test_a_key_that_is_an_enum_is_its_value(self) -> None:
        class Region(str, enum.Enum):
            EU = "eu"

        class Plain(enum.Enum):
            FIRST = 1

        class Shard(int, enum.Enum):
            FIRST = 1

        probe = self.open("a")
        keys: list[str | int] = ["eu", 1, Region.EU, Shard.FIRST]
        for key in keys:
            probe.keyed_flag("leader").set(key, True)
        self.assertEqual(time_of(probe), 2)

        plain: Any = Plain.FIRST
        probe.keyed_flag("leader").set(plain, True)
        self.assertEqual(time_of(probe), 3, "a plain member does not equal its value")

    def test_a_finalizer_that_runs_after_the_modules_are_gone_leaves_a_gap(self) -> None:
        program = """if True:
            import cutwatch, os, sys
            class Lease:
                def __init__(self):
                    self.probe, self.write = cutwatch.open_probe("a", run=sys.argv[1], spool=sys.argv[2]), os.write
                    self.probe.keyed_flag("x").set(1, sys.argv[1] == "held")
                def __del__(self):
                    self.probe.keyed_flag("x").set(1, value=False)
                    assert self.probe.channel().stamp() == self.probe.stamp()
                    self.write(1, b"released " + self.probe.stamp())
            sys.lease = Lease()
        """
        for run, stamp, gaps in ("", b"", 0), ("released", UNREADABLE, 0), ("held", UNREADABLE, 1):
            done = subprocess.run([sys.executable, "-c", program, run, self.root], capture_output=True)
            self.assertEqual(done.stdout, b"released " + stamp)
            self.assertEqual(sum(path.read_bytes()[UNRECORDED] for path in self.histories()), gaps)

    def test_a_repeat_of_a_plain_flag_is_no_event_however_many_keys_are_true(self) -> None:
        probe = self.open("a")
        held, leader = probe.keyed_flag("held"), probe.flag("leader")
        for key in range(17_000):
            held.set(key, True)
        for value in True, False:
            leader.set(value)
            stamp = probe.stamp()
            leader.set(value)
            self.assertEqual(probe.stamp(), stamp)

    def test_a_restart_continues_but_a_living_namesake_does_not(self) -> None:
        self.open("a").close()
        self.open("a")
        self.assertEqual(len(self.histories()), 1)
        self.open("a")
        self.assertEqual(len(self.histories()), 2)

    def test_every_bit_flip_and_truncation_taints_the_receiver(self) -> None:
        for kind, taint_byte, taint_bit in ("direct", 6, 1), ("vector", 0, 0x80):
            sender = self.open("sender", kind)
            sender.flag("x").set(True)
            stamp = sender.stamp()
            number = int.from_bytes(stamp, "little")
            damaged = [(number ^ 1 << bit).to_bytes(len(stamp), "little") for bit in range(8 * len(stamp))]
            damaged += [stamp[:length] for length in range(1, len(stamp))]
            for index, candidate in enumerate([stamp, *damaged]):
                with self.open(f"{kind}-{index}", kind) as receiver:
                    receiver.accept(candidate)
                    self.assertEqual(bool(receiver.stamp()[taint_byte] & taint_bit), index > 0)

    def test_stamps_are_unreadable_after_the_finish_or_a_receive_past_the_close(self) -> None:
        probe = self.open("a")
        probe.close()
        probe.accept(probe.stamp())
        self.assertEqual(probe.stamp(), UNREADABLE)

        (self.histories()[0].parent / "finished").touch()
        with self.assertLogs("cutwatch"):
            self.assertEqual(self.open("b").stamp(), UNREADABLE)
        self.assertEqual(len(self.histories()), 1)
        self.assertTrue((self.histories()[0].parent / "turned-away").exists())

    def test_it_opens_though_the_directory_is_deleted_meanwhile(self) -> None:
        create = spool_layout.create

        def create_after_a_deletion(path: Path, history: int, process: str, direct: bool, forked: bool) -> None:
            if patched.call_count == 1:
                shutil.rmtree(path.parent)
            create(path, history, process, direct, forked)

        with mock.patch.object(spool_layout, "create", side_effect=create_after_a_deletion) as patched:
            self.open("a")
        self.assertEqual(len(self.histories()), 1)

    def assert_in_child(self, check: Callable[[], bool]) -> None:
        child = os.fork()
        if child == 0:
            try:
                signal.alarm(20)  # Turns a deadlock into a failure.
                os._exit(0 if check() else 1)
            finally:
                os._exit(2)
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_a_probe_that_is_opened_after_a_fork_has_heard_its_parents(self) -> None:
        parent = self.open("a")
        self.open("of another kind", "vector")
        for step in range(20):
            parent.flag("x").set(step % 2 == 0)

        def open_own() -> bool:
            parent.close()
            child = self.open("b")
            return time_of(child) > time_of(parent) >= 20 and not is_tainted(child)

        self.assert_in_child(open_own)
        self.assertEqual(time_of(self.open("c")), 0, "with no fork, probes are independent")

    def test_a_probe_that_is_opened_after_a_fork_has_heard_one_that_was_closed_before(self) -> None:
        with self.open("a") as parent:
            for step in range(20):
                parent.flag("x").set(step % 2 == 0)

        self.assert_in_child(lambda: time_of(self.open("b")) > time_of(parent) >= 20)
        self.assertEqual(time_of(self.open("c")), 0, "with no fork, probes are independent")
        self.root = self.root.with_name("of a later run with the same name")
        self.assert_in_child(lambda: time_of(self.open("d")) < 20)

    def test_a_closed_probe_is_heard_though_a_rival_opener_has_rewritten_the_runs_name(self) -> None:
        with self.open("a") as parent:
            for step in range(20):
                parent.flag("x").set(step % 2 == 0)
        os.utime(next(self.root.glob("*.run/name")), ns=(1, 1))

        self.assert_in_child(lambda: time_of(self.open("b")) > time_of(parent))

    def test_a_receive_after_the_close_is_damage_in_a_forked_childs_own_probe(self) -> None:
        parent = self.open("a")
        parent.close()
        parent.accept(self.open("c").stamp())

        self.assert_in_child(lambda: is_tainted(self.open("b")))

    def test_a_receive_after_the_close_is_damage_in_the_next_life(self) -> None:
        for name in "a", "b":
            self.open(name).close()
        with self.open("a") as late:
            self.assertFalse(is_tainted(late))
        late.accept(self.open("c").stamp())
        self.assertTrue(is_tainted(self.open("a")))
        self.assertFalse(is_tainted(self.open("b")))

    def test_a_forked_child_leaves_its_parents_history_alone(self) -> None:
        probe = self.open("a")
        flag = probe.flag("x")
        (parents,) = self.histories()
        before = parents.read_bytes()

        def change_and_close() -> bool:
            flag.set(True)
            probe.close()
            return len(self.histories()) == 2

        self.assert_in_child(change_and_close)
        self.assertEqual(parents.read_bytes(), before)

    def test_a_child_that_only_sends_has_its_parents_stamp_and_no_history(self) -> None:
        probe = self.open("a")
        probe.flag("x").set(True)
        stamp = probe.stamp()
        self.assert_in_child(lambda: probe.stamp() == stamp)
        self.assertEqual(len(self.histories()), 1)

    def test_a_child_sends_whole_stamps_on_its_parents_channel(self) -> None:
        probe = self.open("a", "vector")
        channel = probe.channel()
        channel.stamp()

        def change_and_send() -> bool:
            probe.flag("x").set(True)
            return channel.stamp() == probe.stamp() != probe.channel().stamp()

        self.assert_in_child(change_and_send)

    def test_a_child_can_call_though_another_thread_was_inside_a_call_at_the_fork(self) -> None:
        probe = self.open("a")
        inside, forked = threading.Event(), threading.Event()
        self.addCleanup(forked.set)

        def stall(frame: FrameType, _event: str, _argument: object) -> None:
            if frame.f_code.co_name == "publishing":
                inside.set()
                forked.wait()

        def change() -> None:
            sys.settrace(stall)
            probe.flag("x").set(True)

        def use() -> bool:
            probe.flag("y").set(True)
            return probe.stamp() != UNREADABLE and self.open("child").enabled

        caller = threading.Thread(target=change)
        caller.start()
        inside.wait()
        self.assert_in_child(use)
        forked.set()
        caller.join()

    def test_a_close_spares_files_that_have_taken_the_probes_descriptors(self) -> None:
        def replace_descriptors_and_close() -> bool:
            probe = self.open("a")
            os.closerange(3, 200)
            others = [os.open(os.devnull, os.O_RDONLY) for _ in range(3, 200)]
            probe.close()
            del probe
            gc.collect()
            return all(os.fstat(descriptor) for descriptor in others)

        self.assert_in_child(replace_descriptors_and_close)

    def test_nothing_is_written_after_an_interrupted_close(self) -> None:
        probe = self.open("a")
        flag = probe.flag("x")
        with mock.patch.object(SpoolFile, "close", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, probe.close)
        expected = bytearray(self.histories()[0].read_bytes())
        expected[UNRECORDED] = 1
        flag.set(True)
        probe.close()
        self.assertTrue(self.histories()[0].read_bytes() == expected, "only the unrecorded mark may follow the close")
