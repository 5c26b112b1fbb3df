"""A probe's claim on a history, which holds even if its application dropped the locks."""

import fcntl
import os
import re
import socket
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from .own_errors import suppress_own

# Fields of /proc/PID/stat, counted from the one after the command's name.
_STATE, _THREADS, _STARTED, _STACK = 0, 17, 19, 25


class Owner(Enum):
    NONE = auto()
    ALIVE = auto()
    HIDDEN = auto()
    """Only the running shipper can see it, and will erase its claim once it has died."""
    UNKNOWN = auto()
    """Nothing shows whether it lives."""


class _Process(NamedTuple):
    view: int
    pid: int
    started: int
    stack: int | None = None
    """Where its stack starts, which an exec changes. Only a probe with locks of the open file gives it."""


class Ownership:
    def __init__(self, spool_file: Path) -> None:
        self._owner_file = Path(f"{spool_file}.owner")
        self._socket_file = spool_file.with_name(f"{spool_file.stem[-12:]}.sock")
        self._root = spool_file.parents[1]

    def owner(self) -> Owner:
        owner = _named_in(self._owner_file)
        if owner is None:
            return Owner.NONE
        if owner.view == os.stat("/proc").st_dev:
            return Owner.ALIVE if _is_alive(owner) else Owner.NONE
        if owner.stack is not None:
            return Owner.NONE
        if self._socket_file.exists():
            return Owner.ALIVE if _is_listening(self._socket_file) else Owner.NONE
        shipper = _named_in(self._root / "shipper.owner")
        watched = shipper and shipper.view == owner.view and _is_locked(self._root / "shipper.lock")
        return Owner.HIDDEN if watched else Owner.UNKNOWN

    def claim(self) -> None:
        """A history must go on when the disk is full, and then has only its locks."""
        with suppress_own(OSError):
            pid = int(os.readlink("/proc/self"))
            status = _status(pid)
            with open(os.open(self._owner_file, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(b"%d %d %b %b\n" % (os.stat("/proc").st_dev, pid, status[_STARTED], status[_STACK]))

    def erase(self) -> None:
        """Removes the claim of an owner that writes no more."""
        if self._owner_file.exists():
            os.truncate(self._owner_file, 0)
        self._socket_file.unlink(missing_ok=True)


def _named_in(path: Path) -> _Process | None:
    try:
        line = re.fullmatch(rb"[0-9]+( [0-9]+){2,3}\n", path.read_bytes())
    except FileNotFoundError:
        return None
    return _Process(*map(int, line[0].split())) if line else None


def _is_alive(process: _Process) -> bool:
    try:
        status = _status(process.pid)
    except (FileNotFoundError, ProcessLookupError):
        return False
    exited = status[_STATE] in b"ZX" and int(status[_THREADS]) <= 1
    replaced = process.stack is not None and int(status[_STACK]) not in (0, process.stack)
    return int(status[_STARTED]) == process.started and not exited and not replaced


def _status(pid: int) -> list[bytes]:
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()


def _is_listening(path: Path) -> bool:
    directory = os.open(path.parent, os.O_RDONLY)  # A socket's address is too short for a deep path.
    try:
        with socket.socket(socket.AF_UNIX) as caller:
            caller.setblocking(False)
            caller.connect(f"/proc/self/fd/{directory}/{path.name}")
        return True
    except BlockingIOError:  # Its backlog is full.
        return True
    except (ConnectionRefusedError, FileNotFoundError):
        return False
    finally:
        os.close(directory)


def _is_locked(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1)
        return False
    except FileNotFoundError:
        return False
    except (BlockingIOError, PermissionError):
        return True
