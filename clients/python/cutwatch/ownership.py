"""A probe's claim on a history, which holds even if its application dropped the locks."""

import fcntl
import os
import re
import socket
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from .own_errors import is_own, suppress_own

# Fields of /proc/PID/stat, counted from the one after the command's name.
_STATE, _FLAGS, _THREADS, _STARTED, _PENDING_SIGNALS = 0, 6, 17, 19, 28
_EXITING = 0x404
"""The kernel's PF_EXITING and PF_SIGNALED."""
_KILL_SIGNAL = 0x100
_KILLED = re.compile(rb"\nShdPnd:\s*\w*[13579bdf]\w\w\n")
"""In a process's status: that signal has been sent to it as a whole."""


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
    has_lasting_locks: bool
    """Its locks belong to an open file, which it has also mapped."""


class Ownership:
    def __init__(self, spool_file: Path) -> None:
        self._owner_file = Path(f"{spool_file}.owner")
        self._lock_name = f"{spool_file.name}.lock".encode()
        self._socket_file = spool_file.with_name(f"{spool_file.stem[-12:]}.sock")
        self._root = spool_file.parents[1]

    def owner(self) -> Owner:
        owner = _named_in(self._owner_file)
        if owner is None:
            return Owner.NONE
        if owner.view == _own_view():
            return self._owner_in(owner) if _is_alive(owner) else Owner.NONE
        if owner.has_lasting_locks:
            return Owner.NONE
        if self._socket_file.exists():
            return Owner.ALIVE if _is_listening(self._socket_file) else Owner.NONE
        shipper = _named_in(self._root / "shipper.owner")
        watched = shipper and shipper.view == owner.view and _is_locked(self._root / "shipper.lock")
        return Owner.HIDDEN if watched else Owner.UNKNOWN

    def may_be_leaving(self, is_held_plainly: Callable[[bool], bool]) -> bool:
        """Whether the owner has ended or may be about to. The function is told whether it has lasting locks."""
        owner = _named_in(self._owner_file)
        if owner is None:
            return False
        return not (_may_run_again(owner) if owner.view == _own_view() else is_held_plainly(owner.has_lasting_locks))

    def claim(self) -> None:
        """A history must go on when the disk is full, and then has only its locks."""
        with suppress_own(OSError):
            pid = int(os.readlink("/proc/self"))
            status = _status(pid)
            with open(os.open(self._owner_file, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(b"%d %d %b 1\n" % (_own_view(), pid, status[_STARTED]))

    def erase(self) -> None:
        """Removes the claim of an owner that writes no more."""
        if self._owner_file.exists():
            os.truncate(self._owner_file, 0)
        self._socket_file.unlink(missing_ok=True)

    def _owner_in(self, living: _Process) -> Owner:
        """A process outlives its probe if it replaces itself."""
        if not living.has_lasting_locks:
            return Owner.ALIVE
        try:
            mappings = Path(f"/proc/{living.pid}/maps").read_bytes()
        except OSError as error:
            if not is_own(error):
                raise
            return Owner.UNKNOWN if _is_alive(living) else Owner.NONE
        return Owner.NONE if mappings and self._lock_name not in mappings else Owner.ALIVE


def _own_view() -> int:
    return os.stat("/proc").st_dev


def _named_in(path: Path) -> _Process | None:
    try:
        line = re.fullmatch(rb"(\d+) (\d+) (\d+)( \d+)?\n", path.read_bytes())
    except FileNotFoundError:
        return None
    return _Process(int(line[1]), int(line[2]), int(line[3]), bool(line[4])) if line else None


def _is_alive(process: _Process) -> bool:
    try:
        status = _status(process.pid)
    except (FileNotFoundError, ProcessLookupError):
        return False
    exited = status[_STATE] in b"ZX" and int(status[_THREADS]) <= 1
    return int(status[_STARTED]) == process.started and not exited


def _may_run_again(process: _Process) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        if _is_alive(process) and not _KILLED.search(Path(f"/proc/{process.pid}/status").read_bytes()):
            return any(_may_run(f"{process.pid}/task/{each}") for each in os.listdir(f"/proc/{process.pid}/task"))
    return False


def _may_run(thread: str) -> bool:
    with suppress(FileNotFoundError, ProcessLookupError):
        status = _status(thread)
        return not int(status[_FLAGS]) & _EXITING and not int(status[_PENDING_SIGNALS]) & _KILL_SIGNAL
    return False


def _status(task: int | str) -> list[bytes]:
    return Path(f"/proc/{task}/stat").read_bytes().rpartition(b")")[2].split()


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
