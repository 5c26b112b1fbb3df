"""Tells this boot of the host from earlier ones."""

import os
from pathlib import Path

from . import encoding, real_time

_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
_SAME_START_MILLIS = 1000
_CLOCK_READINGS = 5


def boot_id() -> str:
    return _ID_FILE.read_text().strip()


def has_own_id() -> bool:
    """Whether a container has mounted an id of its own over the kernel's."""
    return _ID_FILE.stat().st_dev != os.stat("/proc").st_dev


def start_micros() -> int:
    """The wall clock less the monotonic one. A thread may be descheduled between them, so the quickest try counts."""
    readings = [
        (real_time.monotonic_nanos(), real_time.wall_nanos(), real_time.monotonic_nanos())
        for _ in range(_CLOCK_READINGS)
    ]
    _, nanos = min((after - before, wall - before) for before, wall, after in readings)
    return nanos // 1000


def start_millis() -> int:
    return start_micros() // 1000


def provenance(root: Path) -> tuple[int, int, int]:
    """That of a history which starts now under this spool root."""
    directory = root.stat()
    return _signed_hash(boot_id()), _signed_hash(f"{directory.st_dev} {directory.st_ino}"), start_micros()


def _signed_hash(text: str) -> int:
    return int.from_bytes(encoding.hash64(0, text.encode()).to_bytes(8, "little"), "little", signed=True)


def is_this_one(written_id: str, seen_in: int, started_millis: int, was_own_id: bool) -> bool:
    """Judges the fields of a spool's header."""
    if written_id == boot_id() or seen_in == encoding.hash64(0, boot_id().encode()):
        return True
    return (was_own_id or has_own_id()) and abs(started_millis - start_millis()) <= _SAME_START_MILLIS
