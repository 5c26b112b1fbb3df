"""Tells this boot of the host from earlier ones."""

import os
import time
from pathlib import Path

from . import encoding

_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
_SAME_START_MILLIS = 1000


def boot_id() -> str:
    return _ID_FILE.read_text().strip()


def has_own_id() -> bool:
    """Whether a container has mounted an id of its own over the kernel's."""
    return _ID_FILE.stat().st_dev != os.stat("/proc").st_dev


def start_millis() -> int:
    return (time.time_ns() - time.monotonic_ns()) // 1_000_000


def is_this_one(written_id: str, seen_in: int, started_millis: int, was_own_id: bool) -> bool:
    """Judges the fields of a spool's header."""
    if written_id == boot_id() or seen_in == encoding.hash64(0, boot_id().encode()):
        return True
    return (was_own_id or has_own_id()) and abs(started_millis - start_millis()) <= _SAME_START_MILLIS
