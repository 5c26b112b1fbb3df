"""A history's main file and its overflow files."""

import mmap
import os
import struct
import tempfile
import threading
import time
from pathlib import Path

from .clocks import MAX_ENTRIES
from .history import State
from .writer_lock import WriterLock

_MAGIC = b"cutspool"
_VERSION = 1
_ARCHIVE = "ended"
_BLOCK = 8192
_SLOTS = 32
_OVERFLOW_FILE = 1 << 20

_IDENTITY = struct.Struct("<8sIIQQ")
_COMMIT, _SPILLED, _STATES, _RELEASED, _SLOT_TABLE = 64, 72, 128, 192, 256
_ARCHIVABLE, _LOST_CHILD, _ENDING, _LAST_SEEN = 32, 40, 48, 200
_BOOT, _PROCESS, _SLOTS_AT = 512, 1024, 4096
_ENTRIES = _SLOTS_AT + _SLOTS * _BLOCK
_STATE = struct.Struct("<qqqQ")
_PRESENT = 1 << 48

_GAP_BYTES = 16
_RESERVED_BYTES = 256
_RETRY_SECONDS = 0.05


def write_durably(path: Path, content: bytes) -> None:
    """Makes a private file appear whole or not at all. It is on disk when this returns."""
    descriptor, draft = tempfile.mkstemp(".draft", dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        os.replace(draft, path)
        sync_directory(path.parent)
    finally:
        Path(draft).unlink(missing_ok=True)


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create(path: Path, history: int, process: str, direct: bool) -> None:
    content = bytearray(_size(direct))
    _IDENTITY.pack_into(content, 0, _MAGIC, _VERSION, direct, history, time.time_ns() // 1_000_000)
    for at, text in (_BOOT, boot()), (_PROCESS, process):
        field = _field(text)
        content[at : at + len(field)] = field
    write_durably(path, bytes(content))


def continuable(path: Path, process: str, direct: bool) -> tuple[int, int] | None:
    """When the file was created and its history's id, if this process may continue it."""
    # The archive is tried second, so that a spool on its way there is found in one place or the other.
    header = _header(path, _size(direct)) or _header(archived(path), _SLOTS_AT)
    if header is None:
        return None
    magic, version, kind, history, opened = _IDENTITY.unpack_from(header)
    if (magic, version, kind) != (_MAGIC, _VERSION, direct):
        return None
    ours = header.startswith(_field(boot()), _BOOT) and header.startswith(_field(process), _PROCESS)
    return (opened, history) if ours else None


def _header(path: Path, least_size: int) -> bytes | None:
    try:
        with path.open("rb") as file:
            header = file.read(_SLOTS_AT)
            return header if os.fstat(file.fileno()).st_size >= least_size else None
    except FileNotFoundError:
        return None


def archived(path: Path) -> Path:
    """Where a shipper puts a main file some time after its process has ended."""
    return path.parent / _ARCHIVE / path.name[:2] / path.name


def restore(path: Path, direct: bool) -> None:
    """Brings a spool back if it is archived, with all its disk space. The caller holds its lock."""
    if archived(path).exists():
        with archived(path).open("r+b") as file:
            file.write(bytes(_size(direct) - file.seek(0, os.SEEK_END)))
            file.flush()
            os.fsync(file.fileno())
        os.replace(archived(path), path)
        sync_directory(path.parent)


def boot() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _field(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def _size(direct: bool) -> int:
    return _ENTRIES + (0 if direct else 16 * MAX_ENTRIES)


class SpoolFile:
    """Writes one history. With no thread of its own, it spills a backlog in the call that needs room."""

    def __init__(self, path: Path, lock: WriterLock, limit: int) -> None:
        self.overdrawing = False
        self._path = path
        self._lock = lock
        self._limit = limit
        with path.open("r+b") as file:
            self._map = mmap.mmap(file.fileno(), 0)
        # An item of this view is read and written by one instruction, so it is never torn.
        self._words = memoryview(self._map).cast("Q")
        self._fence_lock = threading.Lock()
        self._retry_at = 0.0
        self.length, self._current = divmod(self._load(_COMMIT), 2)

    def mark_opened(self) -> None:
        """Tells the shipper that a successor would know to look in the archive, and children that this one runs."""
        self._words[_ARCHIVABLE // 8] = 1
        self._store(_ENDING, 0)

    def report_lost_child(self) -> bool:
        """For a forked child, on its parent's file. Returns whether whoever ends the history will see it."""
        self._store(_LOST_CHILD, 1)
        self._fence()
        return not self._load(_ENDING) and not self.roll_back().ended

    def begin_ending(self) -> bool:
        """Returns whether a forked child went unrecorded. One that reports it later finds this mark."""
        self._store(_ENDING, 1)
        self._fence()
        return bool(self._load(_LOST_CHILD))

    def roll_back(self) -> State:
        self.length, self._current = divmod(self._load(_COMMIT), 2)
        now, position, wall, counts = _STATE.unpack_from(self._map, _STATES + 32 * self._current)
        bits = (bool(counts & 1), bool(counts & 2), bool(counts & 4))
        return State(now, position, wall, counts >> 32, (counts & 0xFFFFFFFF) >> 3, *bits)

    def last_seen(self) -> int:
        """When a shipper last saw a process of this history alive, or 0."""
        return self._load(_LAST_SEEN)

    def entries(self) -> dict[int, int]:
        saved = {}
        for history, latest in struct.iter_unpack("<QQ", self._map[_ENTRIES:]):
            if not history:
                break
            saved[history - _PRESENT] = latest
        return saved

    def has_room(self, size: int) -> bool:
        end = self.length + size
        if not self.overdrawing and end - self._load(_RELEASED) > self._limit:
            return False
        end += _GAP_BYTES if self.overdrawing else _RESERVED_BYTES
        if end > self._slots_end():
            self._spill()
        return end <= self._slots_end()

    def has_recovered(self) -> bool:
        if time.monotonic() < self._retry_at:
            return False
        self._retry_at = time.monotonic() + _RETRY_SECONDS
        if self.length - self._load(_RELEASED) > self._limit // 2:
            return False
        return self._slots_end() - self.length > _SLOTS // 2 * _BLOCK or self._spill()

    def commit(self, record: bytes, state: State) -> None:
        while record:
            block, within = divmod(self.length, _BLOCK)
            if within == 0:
                taken = {self._slot(kept) for kept in range(self._first_kept_block(), block)}
                self._map[_SLOT_TABLE + block % _SLOTS] = min(set(range(_SLOTS)) - taken)
            piece, record = record[: _BLOCK - within], record[_BLOCK - within :]
            at = self._address(block) + within
            self._map[at : at + len(piece)] = piece
            self.length += len(piece)
        counts = state.peers << 32 | state.flags << 3
        counts |= state.ended << 2 | state.tainted << 1 | state.dropping
        self._current ^= 1
        at = _STATES + 32 * self._current
        _STATE.pack_into(self._map, at, state.time, state.position, state.wall, counts)
        self._store(_COMMIT, 2 * self.length + self._current)

    def save_entry(self, index: int, history: int, time: int) -> None:
        self._store(_ENTRIES + 16 * index + 8, time)
        self._store(_ENTRIES + 16 * index, history + _PRESENT)

    def sync_header(self) -> None:
        self._map.flush(0, _SLOTS_AT)

    def close(self) -> None:
        self._words.release()
        self._map.close()
        self._lock.close()

    def _spill(self) -> bool:
        """Moves the full, unreleased blocks to overflow files. False if the disk refuses."""
        try:
            for block in range(self._first_kept_block(), self.length // _BLOCK):
                number, within = divmod(block * _BLOCK, _OVERFLOW_FILE)
                descriptor = os.open(f"{self._path}.{number}", os.O_WRONLY | os.O_CREAT, 0o600)
                with os.fdopen(descriptor, "wb") as file:
                    file.seek(within)
                    file.write(self._map[self._address(block) : self._address(block) + _BLOCK])
                self._store(_SPILLED, (block + 1) * _BLOCK)
            return True
        except OSError:
            return False

    def _slots_end(self) -> int:
        return (self._first_kept_block() + _SLOTS) * _BLOCK

    def _first_kept_block(self) -> int:
        return max(self._load(_RELEASED), self._load(_SPILLED)) // _BLOCK

    def _slot(self, block: int) -> int:
        return self._map[_SLOT_TABLE + block % _SLOTS]

    def _address(self, block: int) -> int:
        return _SLOTS_AT + self._slot(block) * _BLOCK

    def _load(self, at: int) -> int:
        return self._words[at // 8]

    def _store(self, at: int, value: int) -> None:
        self._fence()
        self._words[at // 8] = value

    def _fence(self) -> None:
        """Python has no memory fence, but an unlock followed by a lock is one."""
        with self._fence_lock:
            pass
        with self._fence_lock:
            pass
