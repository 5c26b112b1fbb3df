"""The locks that give a history one writer at a time."""

import fcntl
import os
import struct
import time
from pathlib import Path

from . import mapping, real_time
from .own_errors import is_own, suppress_own
from .ownership import Owner, Ownership

_TURN, _ALIVE, _PLAIN = 0, 1, 2
_RETAKE_SECONDS = 0.1
_PATIENCE_SECONDS = 5
_FLOCK = struct.Struct("hhqqi4x")

# The locks that this process has open, each with its pin if it has one.
_open_locks: dict["WriterLock", int] = {}


def forget_after_fork() -> None:
    """A child's copy of a descriptor would keep the locks past its parent's death."""
    for lock in list(_open_locks):
        if lock._pid != os.getpid() and _open_locks.pop(lock, None) is not None and lock._has_descriptor():
            os.close(lock._descriptor)


os.register_at_fork(after_in_child=forget_after_fork)


class WriterLock:
    """A living probe's hold on its history's lock file.

    The locks belong to the open file, not to the process, so the application cannot drop them by
    reading its own spool. A mapping keeps that file open if the application closes the descriptor.
    On an overlay file system it does not, and the claim is what shows that the process lives.

    The system frees such locks late in an exit. So a probe also has a plain one, which goes early,
    and by which a shipper in another container knows not to see it alive any longer.
    """

    def __init__(self, spool_file: Path) -> None:
        self._ownership = Ownership(spool_file)
        self._pid = os.getpid()
        self._descriptor = os.open(f"{spool_file}.lock", os.O_RDWR | os.O_CREAT, 0o600)
        self._file = os.fstat(self._descriptor)
        self._retake_at = 0.0
        _open_locks[self] = 0

    @staticmethod
    def acquire(spool_file: Path, *, show_alive: bool = True) -> "WriterLock | Owner":
        """Waits for a sealer or an exit. If it gets no lock, it returns what is known of the history's owner."""
        while True:
            lock, owner, linked = WriterLock(spool_file), Owner.UNKNOWN, False
            try:
                owner = lock._take(show_alive)
                # A shipper that archives the spool removes this file, whose locks then stop nobody.
                linked = os.fstat(lock._descriptor).st_nlink > 0
                if owner is Owner.NONE and linked and show_alive:
                    _open_locks[lock] = mapping.pin(lock._descriptor)
                    lock._ownership.claim()
            finally:
                if not (owner is Owner.NONE and linked):
                    lock.close()
            if linked:
                return lock if owner is Owner.NONE else owner

    def retake_if_due(self) -> None:
        """The application drops the plain lock if it reads its own spool."""
        if real_time.monotonic_seconds() >= self._retake_at:
            self._retake_at = real_time.monotonic_seconds() + _RETAKE_SECONDS
            if _open_locks.get(self) and self._pid == os.getpid() and self._has_descriptor():
                with suppress_own(OSError):
                    self._try_plain()

    def close(self) -> None:
        pin = _open_locks.pop(self, None)
        if pin is None:
            return
        if pin:
            with suppress_own(OSError):  # The claim then lapses when this process ends.
                self._ownership.erase()
            mapping.unpin(pin)
        if self._has_descriptor():
            self._try(_ALIVE, fcntl.F_UNLCK)  # A child that is just being forked shares the open file.
            self._try(_TURN, fcntl.F_UNLCK)
            os.close(self._descriptor)

    def _has_descriptor(self) -> bool:
        try:
            return os.path.samestat(os.fstat(self._descriptor), self._file)
        except OSError as error:
            if not is_own(error):
                raise
            return False

    def _take(self, show_alive: bool) -> Owner:
        deadline = real_time.monotonic_seconds() + _PATIENCE_SECONDS
        while real_time.monotonic_seconds() < deadline:
            # Asked first, since an exit that has ended by then has also freed the locks.
            leaving = self._ownership.may_be_leaving(lambda lasting: self._is_held(_PLAIN if lasting else _ALIVE))
            if self._try(_TURN, fcntl.F_WRLCK):
                owner = self._ownership.owner()
                if owner is Owner.UNKNOWN or (owner is Owner.ALIVE and not leaving):
                    return owner
                if owner is Owner.NONE and (not show_alive or (self._try_plain() and self._try(_ALIVE, fcntl.F_WRLCK))):
                    self._ownership.erase()
                    return owner
                self._try(_TURN, fcntl.F_UNLCK)
            elif not leaving and self._is_held(_ALIVE):
                return Owner.ALIVE
            time.sleep(0.001)
        return Owner.UNKNOWN

    def _is_held(self, byte: int) -> bool:
        return not (self._try(byte, fcntl.F_RDLCK) and self._try(byte, fcntl.F_UNLCK))

    def _try_plain(self) -> bool:
        return self._try(_PLAIN, fcntl.F_WRLCK, fcntl.F_SETLK)

    def _try(self, byte: int, kind: int, command: int | None = None) -> bool:
        try:
            fcntl.fcntl(self._descriptor, command or fcntl.F_OFD_SETLK, _FLOCK.pack(kind, os.SEEK_SET, byte, 1, 0))
            return True
        except (BlockingIOError, PermissionError):
            return False
