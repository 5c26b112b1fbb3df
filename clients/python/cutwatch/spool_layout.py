"""Where things lie in a history's main file, and how it is created, found and brought back."""

import os
import struct
import tempfile
from pathlib import Path
from typing import NamedTuple

from . import boot, copy_on_write, real_time
from .clocks import MAX_ENTRIES

VERSION, VERSION_AT = 4, 8
FIRST_VERSION_WITH_CHECKSUMS = 3
BLOCK = 8192
SLOTS = 32

HISTORY, ARCHIVABLE, UNRECORDED, ENDING, FORKED = 16, 32, 40, 48, 56
COMMIT, SPILLED, TIMING, STATES, RELEASED, LAST_SEEN, SLOT_TABLE = 64, 72, 80, 128, 192, 200, 256
HEARD_LATE, UNBORN_AFTER, ENDED_AS_DOUBLE, FIRST_CHECKED, FOUND_DEAD = 88, 96, 104, 112, 120
LIFE_START = 232
SLOTS_AT = 4096
ENTRIES = SLOTS_AT + SLOTS * BLOCK
STATE = struct.Struct("<qqqQ")

_MAGIC = b"cutspool"
_ENDED_BIT = 4
_ARCHIVE = "ended"
_IDENTITY = struct.Struct("<8sIIQQ")
_WORD = struct.Struct("<Q")
_BOOT_FACTS = struct.Struct("<QqQ")
_BOOT_FACTS_AT, _BOOT, _PROCESS = 208, 512, 1024


class Predecessor(NamedTuple):
    """A history that a process may continue. They sort by when they were last alive."""

    last_alive_micros: int
    history: int
    path: Path
    forked: bool
    opened_millis: int
    dead_by_micros: int
    ahead_micros: int
    """How far the wall clock has been set back since it was created."""


def write_durably(path: Path, content: bytes) -> None:
    """Makes a private file appear whole or not at all. It is on disk when this returns."""
    descriptor, draft = tempfile.mkstemp(".draft", dir=path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            copy_on_write.turn_off(descriptor)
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


def create(path: Path, history: int, process: str, direct: bool, forked: bool) -> None:
    content = bytearray(size(direct))
    _IDENTITY.pack_into(content, 0, _MAGIC, VERSION, direct, history, real_time.wall_nanos() // 1_000_000)
    _WORD.pack_into(content, FORKED, forked)
    _BOOT_FACTS.pack_into(content, _BOOT_FACTS_AT, 0, boot.start_millis(), boot.has_own_id())
    for at, text in (_BOOT, boot.boot_id()), (_PROCESS, process):
        field = struct.pack("<I", len(text.encode())) + text.encode()
        content[at : at + len(field)] = field
    write_durably(path, bytes(content))


def mark_life(path: Path, start: int, earlier_start: int) -> bool:
    """Lets a shipper that asks for it tell that an unlisted history has been deleted. Returns whether one has asked."""
    marks = path.parent.parent / "unshipped"
    if not os.access(marks, os.W_OK):
        return False
    of_run = marks / path.parent.stem
    of_run.mkdir(0o700, exist_ok=True)
    (of_run / f"{path.stem}.{start}").touch(0o600)
    if earlier_start != start:
        (of_run / f"{path.stem}.{earlier_start}").unlink(missing_ok=True)
    return True


def continuable(path: Path, process: str, direct: bool) -> Predecessor | None:
    # The archive is tried second, so that a spool on its way there is found in one place or the other.
    header = _header(path, size(direct)) or _header(archived(path), SLOTS_AT)
    if header is None:
        return None
    magic, version, kind, history, opened = _IDENTITY.unpack_from(header)
    if (magic, kind, _text(header, _PROCESS)) != (_MAGIC, direct, process) or not 1 <= version <= VERSION:
        return None
    seen_in_boot, booted, is_containers = _BOOT_FACTS.unpack_from(header, _BOOT_FACTS_AT)
    if not boot.is_this_one(_text(header, _BOOT), seen_in_boot, booted, is_containers):
        return None
    ahead = 1000 * (booted - boot.start_millis())
    return Predecessor(
        last_alive_micros(header), history, path, bool(header[FORKED]), opened, _dead_by_micros(header), ahead
    )


def last_alive_micros(header: bytes) -> int:
    """A life that was never born does not count, so the next restart inherits what it was to."""
    (unborn_after,) = _WORD.unpack_from(header, UNBORN_AFTER)
    _, _, wall, _ = STATE.unpack_from(header, STATES + STATE.size * (header[COMMIT] & 1))
    return int(unborn_after - 1 if unborn_after else max(wall, *_WORD.unpack_from(header, LAST_SEEN)))


def _dead_by_micros(header: bytes) -> int:
    """The latest that its process can have lived. It may have done so unseen until a sealer came."""
    (commit,) = _WORD.unpack_from(header, COMMIT)
    *_, counts = STATE.unpack_from(header, STATES + STATE.size * (commit & 1))
    (found_dead,) = _WORD.unpack_from(header, FOUND_DEAD)
    settled = not commit >> 1 or counts & _ENDED_BIT
    return max(last_alive_micros(header), int(found_dead) if settled else real_time.wall_nanos() // 1000)


def _header(path: Path, least_size: int) -> bytes | None:
    try:
        with path.open("rb") as file:
            header = file.read(SLOTS_AT)
            return header if os.fstat(file.fileno()).st_size >= least_size else None
    except FileNotFoundError:
        return None


def _text(header: bytes, at: int) -> str:
    (length,) = struct.unpack_from("<I", header, at)
    return header[at + 4 : at + 4 + length].decode(errors="replace")


def archived(path: Path) -> Path:
    """Where a shipper puts a main file some time after its process has ended."""
    return path.parent / _ARCHIVE / path.name[:2] / path.name


def restore(path: Path, direct: bool) -> None:
    """Brings a spool back if it is archived, with all its disk space. The caller holds its lock."""
    if archived(path).exists():
        with archived(path).open("r+b") as file:
            file.write(bytes(size(direct) - file.seek(0, os.SEEK_END)))
            file.flush()
            os.fsync(file.fileno())
        os.replace(archived(path), path)
        sync_directory(path.parent)


def size(direct: bool) -> int:
    return ENTRIES + (0 if direct else 16 * MAX_ENTRIES)
