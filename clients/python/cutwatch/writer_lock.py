"""The locks that give a history one writer at a time."""

import fcntl
import os
import threading
import time
from pathlib import Path

_TURN, _ALIVE = 0, 1
_PATIENCE_SECONDS = 5

# POSIX locks belong to the process, and closing any descriptor of the file drops them. So a file
# that this process has locked is never opened again.
_held: set[Path] = set()
_held_lock = threading.Lock()


def _forget_after_fork() -> None:
    """A child inherits no POSIX lock, nor the thread that may have been holding the mutex."""
    global _held_lock
    _held_lock = threading.Lock()
    _held.clear()


os.register_at_fork(after_in_child=_forget_after_fork)


class WriterLock:
    """A living probe's hold on its history's lock file."""

    def __init__(self, descriptor: int, spool_file: Path) -> None:
        self._descriptor = descriptor
        self._spool_file = spool_file

    @staticmethod
    def acquire(spool_file: Path) -> "WriterLock | None":
        """Waits for a sealer, but returns None if another probe has the history."""
        with _held_lock:
            if spool_file in _held:
                return None
            lock = WriterLock(os.open(f"{spool_file}.lock", os.O_RDWR | os.O_CREAT, 0o600), spool_file)
            _held.add(spool_file)
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while not (lock._try(_TURN, fcntl.LOCK_EX) and lock._try(_ALIVE, fcntl.LOCK_EX)):
            if not lock._try(_ALIVE, fcntl.LOCK_SH) or time.monotonic() > deadline:
                lock.close()
                return None
            lock._try(_ALIVE, fcntl.LOCK_UN)
            time.sleep(0.001)
        return lock

    def close(self) -> None:
        with _held_lock:
            os.close(self._descriptor)
            _held.remove(self._spool_file)

    def _try(self, byte: int, operation: int) -> bool:
        try:
            flags = operation if operation == fcntl.LOCK_UN else operation | fcntl.LOCK_NB
            fcntl.lockf(self._descriptor, flags, 1, byte)
            return True
        except (BlockingIOError, PermissionError):
            return False
