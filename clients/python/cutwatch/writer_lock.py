"""The locks that give a history one writer at a time."""

import fcntl
import os
import struct
import time
from pathlib import Path

from .ownership import Owner, Ownership

_TURN, _ALIVE = 0, 1
_PATIENCE_SECONDS = 5
_FLOCK = struct.Struct("hhqqi4x")

_open_locks: set["WriterLock"] = set()


def forget_after_fork() -> None:
    """A child's copy of a descriptor would keep the locks past its parent's death."""
    while _open_locks:
        os.close(_open_locks.pop()._descriptor)


class WriterLock:
    """A living probe's hold on its history's lock file.

    The locks belong to the open file, not to the process, so the application cannot drop them by
    reading its own spool.
    """

    def __init__(self, spool_file: Path) -> None:
        self._descriptor = os.open(f"{spool_file}.lock", os.O_RDWR | os.O_CREAT, 0o600)
        _open_locks.add(self)

    @staticmethod
    def acquire(spool_file: Path, *, show_alive: bool = True) -> "WriterLock | None":
        """Waits for a sealer, but returns None if another probe has the history."""
        while True:
            lock, taken, linked = WriterLock(spool_file), False, False
            try:
                taken = lock._take(Ownership(spool_file), show_alive)
                # A shipper that archives the spool removes this file, whose locks then stop nobody.
                linked = os.fstat(lock._descriptor).st_nlink > 0
            finally:
                if not (taken and linked):
                    lock.close()
            if linked:
                return lock if taken else None

    def close(self) -> None:
        self._try(_ALIVE, fcntl.F_UNLCK)  # A child that is just being forked shares the open file.
        self._try(_TURN, fcntl.F_UNLCK)
        _open_locks.remove(self)
        os.close(self._descriptor)

    def _take(self, ownership: Ownership, show_alive: bool) -> bool:
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while time.monotonic() < deadline:
            if self._try(_TURN, fcntl.F_WRLCK):
                owner = ownership.owner()
                if owner is Owner.ALIVE:
                    return False
                if owner is Owner.NONE and (not show_alive or self._try(_ALIVE, fcntl.F_WRLCK)):
                    ownership.erase()
                    return True
                self._try(_TURN, fcntl.F_UNLCK)
            elif self._try(_ALIVE, fcntl.F_RDLCK):
                self._try(_ALIVE, fcntl.F_UNLCK)
            else:
                return False
            time.sleep(0.001)
        return False

    def _try(self, byte: int, kind: int) -> bool:
        try:
            fcntl.fcntl(self._descriptor, fcntl.F_OFD_SETLK, _FLOCK.pack(kind, os.SEEK_SET, byte, 1, 0))
            return True
        except (BlockingIOError, PermissionError):
            return False
