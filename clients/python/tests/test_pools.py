"""Workers that share a name, and restart together."""

import tempfile
import time
import unittest
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from unittest import mock

from cutwatch import Probe, open_probe, writer_lock
from cutwatch.spool_file import SpoolFile


class PoolTest(unittest.TestCase):
    def test_a_restart_waits_for_a_history_that_a_sibling_is_only_ending(self) -> None:
        with tempfile.TemporaryDirectory() as root, ThreadPoolExecutor(1) as thread:

            def start() -> Probe:
                time.sleep(0.002)  # Histories are told apart by the millisecond of their creation.
                return open_probe("w", run="r", spool=root)

            older, newer = start(), start()
            newer.close()
            time.sleep(0.002)
            older.close()
            siblings: list[Future[Probe]] = []
            sync = SpoolFile.sync
            synced: list[SpoolFile] = []

            def sync_and_start_a_sibling(file: SpoolFile) -> None:
                sync(file)
                synced.append(file)
                if len(synced) == 2:  # The first was its own history.
                    siblings.append(thread.submit(start))
                    wait(siblings, timeout=0.5)

            with mock.patch.object(writer_lock, "_PATIENCE_SECONDS", 120):
                with mock.patch.object(SpoolFile, "sync", sync_and_start_a_sibling), start(), siblings[0].result():
                    self.assertEqual(len(list(Path(root).glob("*.run/*.spool"))), 2)
