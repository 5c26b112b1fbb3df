"""Keeps a full Btrfs disk from killing or stalling the application.

A store to a mapped page needs a new block there, and on a full disk it raises SIGBUS. An attribute
of the file turns that off. Such a store then still takes milliseconds, as the kernel first looks
for room, so a history has a gap while the disk is nearly full.
"""

import fcntl
import os
import struct
from pathlib import Path

from . import real_time
from .own_errors import is_own, suppress_own

_GET_ATTRIBUTES, _SET_ATTRIBUTES = 0x80086601, 0x40086602
_NO_COPY_ON_WRITE = 0x800000
LEAST_FREE_BYTES = 8 << 20
LOOK_SECONDS = 0.05


def turn_off(descriptor: int) -> None:
    """The file must still be empty."""
    with suppress_own(OSError):  # Other file systems refuse.
        fcntl.ioctl(descriptor, _SET_ATTRIBUTES, struct.pack("i4x", _attributes(descriptor) | _NO_COPY_ON_WRITE))


class DiskWatch:
    """Says whether the disk of such a file is nearly full."""

    def __init__(self, path: Path, descriptor: int) -> None:
        self._path = path
        self._needed = bool(_attributes(descriptor) & _NO_COPY_ON_WRITE)
        self._look_at = 0.0
        self._full = False

    def is_nearly_full(self) -> bool:
        if self._needed and real_time.monotonic_seconds() >= self._look_at:
            self._look_at = real_time.monotonic_seconds() + LOOK_SECONDS
            with suppress_own(OSError):
                self._full = free_bytes(self._path) < LEAST_FREE_BYTES
        return self._full


def free_bytes(path: Path) -> int:
    disk = os.statvfs(path)
    return disk.f_bavail * disk.f_frsize


def _attributes(descriptor: int) -> int:
    try:
        return int(struct.unpack_from("i", fcntl.ioctl(descriptor, _GET_ATTRIBUTES, bytes(8)))[0])
    except OSError as error:
        if not is_own(error):
            raise
        return 0
