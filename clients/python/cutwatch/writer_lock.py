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
_held: set[tuple[int, Path]] = set()
_held_lock = threading.Lock()


class WriterLock:
    """A living probe's hold on its history's lock file."""

    def __init__(self, descriptor: int, name: tuple[int, Path]) -> None:
        self._descriptor = descriptor
        self._name = name

    @staticmethod
    def acquire(spool_file: Path) -> "WriterLock | None":
        """Waits for a sealer, but returns None if another probe has the history."""
        name = (os.getpid(), spool_file)
        with _held_lock:
            if name in _held:
                return None
            lock = WriterLock(os.open(f"{spool_file}.lock", os.O_RDWR | os.O_CREAT, 0o600), name)
            _held.add(name)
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
            _held.remove(self._name)

    def _try(self, byte: int, operation: int) -> bool:
        try:
            flags = operation if operation == fcntl.LOCK_UN else operation | fcntl.LOCK_NB
            fcntl.lockf(self._descriptor, flags, 1, byte)
            return True
        except (BlockingIOError, PermissionError):
            return False
