"""The bits of a direct stamp, and how a stamp of another run is told from damage."""

from typing import NoReturn

from . import encoding
from .own_errors import suppress_own

UNREADABLE = b"\xff"
"""Sent when the true stamp cannot be."""

DIRECT_BYTES = 16
WHOLE, DIFFERENCE, SHOWS_KEY, TAINTED = 1, 2, 4, 0x80

_TAGGED = 1 << 47
_TAGGED_SEED = 3
_SIZE_SHIFT = 45
_CLOCK_BITS = (13, 21, 29, 37)


class OtherRun(Exception):
    """The stamp is sound, but another run made it."""


class RunKeys:
    """The hashes of a run's name by which its stamps are told from other runs'."""

    def __init__(self, run: str) -> None:
        self.vector = encoding.hash64(1, run.encode())
        self.direct = encoding.hash64(2, run.encode())

    def is_of_another_run(self, stamp: bytes) -> bool:
        try:
            with suppress_own(ValueError):
                self.refuse(stamp)
        except OtherRun:
            return True
        return False

    def refuse(self, stamp: bytes) -> NoReturn:
        """Raises OtherRun for a sound stamp of another run, of either kind, and ValueError for any other."""
        if len(stamp) == DIRECT_BYTES:
            direct_clock(self.direct, stamp)
        elif len(stamp) >= 13 and stamp[0] & ~TAINTED == WHOLE + SHOWS_KEY:
            key = int.from_bytes(stamp[1:9], "little")
            if key != self.vector and stamp[-4:] == encoding.check(encoding.hash64(key, stamp[:-4])):
                raise OtherRun
        raise ValueError("failed check")


def direct(key: int, history: int, clock: int) -> bytes:
    """The run's tag fills the bits that the clock does not need. With no room for it, the key seeds the check."""
    field = clock
    for size, bits in enumerate(_CLOCK_BITS):
        if clock >> bits == 0:
            field |= _TAGGED | size << _SIZE_SHIFT | key & _tag_mask(bits)
            break
    body = encoding.history_id(history) + field.to_bytes(6, "little")
    return body + _check(key, field, body)


def direct_clock(key: int, stamp: bytes) -> int:
    """Twice the sender's time, plus its taint. Raises ValueError or OtherRun."""
    field = int.from_bytes(stamp[6:12], "little")
    if stamp[12:] != _check(key, field, stamp[:12]):
        raise ValueError("failed check")
    if field < _TAGGED:
        return field
    bits = _CLOCK_BITS[field >> _SIZE_SHIFT & 3]
    if (field ^ key) & _tag_mask(bits):
        raise OtherRun
    return field & (1 << bits) - 1


def _check(key: int, field: int, body: bytes) -> bytes:
    return encoding.check(encoding.hash64(_TAGGED_SEED if field & _TAGGED else key, body))


def _tag_mask(clock_bits: int) -> int:
    return (1 << _SIZE_SHIFT) - (1 << clock_bits)
