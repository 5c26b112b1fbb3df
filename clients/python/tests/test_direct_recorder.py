"""The quick way of a direct probe's common calls must write what the general way does."""

import random
import tempfile
import unittest
from pathlib import Path

from cutwatch import spool_layout, stamps
from cutwatch.direct_recorder import DirectRecorder
from cutwatch.history import Identity, State
from cutwatch.recorder import Recorder
from cutwatch.spool_file import SpoolFile


def play(kind: type[Recorder], seed: int, limit: int) -> tuple[list[bytes], list[bytes]]:
    """Returns the stamps, and the files without their time of creation."""
    draw, now, sent = random.Random(seed), 0, []
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "a.spool")
        spool_layout.create(path, 0, "a", direct=True, forked=False)
        file = SpoolFile(path, None, limit)
        recorder = kind("run", Identity(True, 0, "a", "h"), file, State(), {}, lambda: now)
        recorder.open()
        for turn in range(6000):
            now += draw.randint(-100, 200)
            note = draw.choice([None, "", "n" * 300])
            recorder.set(draw.choice("xy"), draw.choice([None, "", "7", "k"]), draw.random() < 0.5, note)
            clock = 2 * draw.randint(turn, turn + 9) + (turn > 3000)
            recorder.accept(stamps.direct(stamps.RunKeys("run").direct, draw.randint(1, 5), clock), None)
            sent.append(recorder.stamp(None))
            if turn % 4000 == 0:
                with path.open("r+b") as shipper:
                    shipper.seek(spool_layout.RELEASED)
                    shipper.write(file.state().length.to_bytes(8, "little"))
            if turn == 5990:
                recorder.close()
        return sent, [each.read_bytes()[32:] for each in sorted(path.parent.iterdir())]


class DirectRecorderTest(unittest.TestCase):
    def test_it_writes_the_same_through_spills_gaps_and_the_close(self) -> None:
        for seed, limit in enumerate([1 << 30, 100_000]):
            self.assertTrue(play(DirectRecorder, seed, limit) == play(Recorder, seed, limit), limit)
