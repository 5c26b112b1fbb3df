"""Numbers, text and the hash, as the formats define them."""

import struct

from .unicode13 import nfc

ID_BYTES = 6
MAX_TEXT_BYTES = 1024
MAX_KEY_BYTES = 4000
MASK = (1 << 64) - 1

_DIGEST_BYTES = 17
_ONE_BYTE = tuple(bytes([value]) for value in range(0x80))


def varint(value: int) -> bytes:
    if value < 0x80:
        return _ONE_BYTE[value]
    out = bytearray()
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)
    return bytes(out)


def signed(value: int) -> bytes:
    return varint(2 * value if value >= 0 else -2 * value - 1)


def history_id(value: int) -> bytes:
    return value.to_bytes(ID_BYTES, "little")


def text(value: str) -> bytes:
    utf8 = value.encode()
    return varint(len(utf8)) + utf8


def key(value: str | None) -> bytes:
    if value is None:
        return b""
    if value.isascii() and value.isdigit() and len(value) <= 18 and (value[0] != "0" or value == "0"):
        return varint(2 * int(value))
    utf8 = value.encode()
    return varint(2 * len(utf8) + 1) + utf8


def storable(value: str) -> str:
    """The text in NFC. If it is too long or not valid Unicode, it is cut and ends in a digest."""
    if type(value) is str and value.isascii() and len(value) <= MAX_TEXT_BYTES:
        return value
    normal = nfc(value)
    utf8 = normal.encode(errors="replace")
    if len(utf8) <= MAX_TEXT_BYTES and utf8.decode() == normal:
        return utf8.decode()  # Never a subclass of str, whose hash could run Python code.
    digest = 0
    for (unit,) in struct.iter_unpack("<H", normal.encode("utf-16-le", "surrogatepass")):
        digest = mix(digest + 1 + unit & MASK)
    return f"{utf8[: MAX_TEXT_BYTES - _DIGEST_BYTES].decode(errors='ignore')}~{digest:016x}"


def storable_parts(key_text: str) -> str | None:
    """Each part by itself, so that equal parts stay equal whatever stands beside them. None if they do not fit."""
    if "," not in key_text:
        return storable(key_text)
    joined = ",".join(map(storable, key_text.split(",")))
    return joined if len(joined.encode()) <= MAX_KEY_BYTES else None


def hash64(seed: int, data: bytes) -> int:
    value = seed + len(data) & MASK
    for (word,) in struct.iter_unpack("<Q", data + bytes(8 - len(data) % 8)):
        value = mix(value ^ word)
    return value


def check(hashed: int) -> bytes:
    return (hashed >> 32).to_bytes(4, "little")


def mix(x: int) -> int:
    x = (x ^ x >> 33) * 0xFF51AFD7ED558CCD & MASK
    x = (x ^ x >> 33) * 0xC4CEB9FE1A85EC53 & MASK
    return x ^ x >> 33


class Reader:
    """Reads numbers from bytes, and raises ValueError where they run out."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    def has_more(self) -> bool:
        return self._at < len(self._data)

    def number(self, size: int) -> int:
        self._at += size
        if self._at > len(self._data):
            raise ValueError("truncated")
        return int.from_bytes(self._data[self._at - size : self._at], "little")

    def varint(self) -> int:
        value = 0
        for shift in range(0, 49, 7):
            byte = self.number(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise ValueError("overlong varint")
