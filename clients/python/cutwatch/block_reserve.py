"""Keeps a full XFS disk from killing the application after its spool has been copied.

A plain copy shares a file's blocks there, and a store to a mapped page then needs a new one. So a
probe keeps room in a file with no name, which no copy can share. When the disk is nearly full it
spends that on blocks of its own, and again each time that the free space halves.
"""

import os
import tempfile
import time
from pathlib import Path

from . import mapping
from .copy_on_write import LEAST_FREE_BYTES, free_bytes
from .own_errors import suppress_own

_BYTES = 1 << 20
_LEAST_TO_RENEW = 3 * _BYTES
"""On a fuller disk, the histories need the room more."""
_LOOK_SECONDS = 0.001
"""A disk can lose its last megabytes in a few of these, and the next store would be fatal."""


def _threshold_for(free: int) -> int:
    return min(LEAST_FREE_BYTES, free // 2)


class BlockReserve:
    def __init__(self, main_file: Path) -> None:
        self._main_file = main_file
        self._room: memoryview | None = None
        """A mapping, since the application may close a descriptor."""
        self._look_at = 0.0
        self._spend_below = 0

    def tend_if_due(self) -> None:
        if time.monotonic() >= self._look_at:
            with suppress_own(OSError):
                free = free_bytes(self._main_file)
                if self._room and free < self._spend_below:
                    self.free()
                    with self._main_file.open("r+b") as file:
                        mapping.unshare_blocks(file.fileno())
                elif self._room:
                    self._spend_below = max(self._spend_below, _threshold_for(free))
                elif free >= _LEAST_TO_RENEW:
                    self._spend_below = _threshold_for(free - _BYTES)
                    self._renew()
            self._look_at = time.monotonic() + _LOOK_SECONDS

    def free(self) -> None:
        room, self._room = self._room, None
        if room:
            mapping.free_blocks(room)

    def _renew(self) -> None:
        with tempfile.TemporaryFile(dir=self._main_file.parent) as file:
            os.posix_fallocate(file.fileno(), 0, _BYTES)
            self._room = mapping.shared_bytes(file.fileno(), _BYTES)
