"""The bits of a direct stamp, and how a stamp of another run is told from damage."""

import struct
from typing import NoReturn

from . import encoding
from .own_errors import suppress_own

UNREADABLE = b"\xff"
"""Sent when the true stamp cannot be."""

DIRECT_BYTES = 16
WHOLE, DIFFERENCE, SHOWS_KEY, TAINTED = 1, 2, 4, 0x80

_DIRECT = struct.Struct("<QII")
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
            read_direct(self.direct, stamp)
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
    low, high = history | (field & 0xFFFF) << 48, field >> 16
    return _DIRECT.pack(low, high, _check(key, field, low, high))


def read_direct(key: int, stamp: bytes) -> tuple[int, int, int]:
    """The sender, its time and its taint. Raises ValueError or OtherRun."""
    low, high, check = _DIRECT.unpack(stamp)
    clock = field = low >> 48 | high << 16
    if check != _check(key, field, low, high):
        raise ValueError("failed check")
    if field >= _TAGGED:
        bits = _CLOCK_BITS[field >> _SIZE_SHIFT & 3]
        if (field ^ key) & _tag_mask(bits):
            raise OtherRun
        clock &= (1 << bits) - 1
    return low & (1 << 48) - 1, clock >> 1, clock & 1


def _check(key: int, field: int, low: int, high: int) -> int:
    """From hash64 of the stamp's first twelve bytes, which are given as its two words."""
    seed = (_TAGGED_SEED if field & _TAGGED else key) + 12 & encoding.MASK
    return encoding.mix(encoding.mix(seed ^ low) ^ high) >> 32


def _tag_mask(clock_bits: int) -> int:
    return (1 << _SIZE_SHIFT) - (1 << clock_bits)
