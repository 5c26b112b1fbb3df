"""Keeps a full XFS disk from killing the application after its spool has been copied.

A plain copy shares a file's blocks there, and a store to a mapped page then needs a new one. So a
probe keeps room in a file with no name, which no copy can share. When the disk is nearly full it
spends that on blocks of its own.
"""

import os
import tempfile
from pathlib import Path

from . import mapping, real_time
from .copy_on_write import LEAST_FREE_BYTES, free_bytes
from .own_errors import suppress_own

_BYTES = 1 << 20
_LOOK_SECONDS = 0.001
"""A disk can lose its last megabytes in a few of these, and the next store would be fatal."""


class BlockReserve:
    def __init__(self, main_file: Path) -> None:
        self._main_file = main_file
        self._room: memoryview | None = None
        """A mapping, since the application may close a descriptor."""
        self._look_at = 0.0

    def tend_if_due(self) -> None:
        if real_time.monotonic_seconds() >= self._look_at:
            with suppress_own(OSError):
                free = free_bytes(self._main_file)
                if self._room and free < LEAST_FREE_BYTES:
                    self.free()
                    with self._main_file.open("r+b") as file:
                        mapping.unshare_blocks(file.fileno())
                elif not self._room and free >= 2 * LEAST_FREE_BYTES:
                    self._renew()
            self._look_at = real_time.monotonic_seconds() + _LOOK_SECONDS

    def free(self) -> None:
        room, self._room = self._room, None
        if room:
            mapping.free_blocks(room)

    def _renew(self) -> None:
        with tempfile.TemporaryFile(dir=self._main_file.parent) as file:
            os.posix_fallocate(file.fileno(), 0, _BYTES)
            self._room = mapping.shared_bytes(file.fileno(), _BYTES)
