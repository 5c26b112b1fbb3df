"""Finds the histories of one process's name without listing the run's directory."""

import os
import re
import struct
from pathlib import Path

from .spool_layout import archived

_ROW = struct.Struct("<QQ")
_MAIN_FILE = re.compile(r"([0-9a-f]{16})-([0-9a-f]{12})\.spool")


class NameIndex:
    """The index files of a run's directory. If there are none, it is listed once to make them."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._count_file = directory / "index"
        if not self._count_file.exists():
            for name in os.listdir(directory):
                if found := _MAIN_FILE.fullmatch(name):
                    self._add_row(int(found[1], 16), int(found[2], 16))
            _append(self._count_file, b"")

    def count(self) -> int:
        """How many histories have been added."""
        return self._count_file.stat().st_size

    def add(self, name_hash: int, history: int) -> None:
        """Comes before the history's file is created, so that a kill cannot leave one unlisted."""
        self._add_row(name_hash, history)
        _append(self._count_file, b"\0")

    def main_file(self, name_hash: int, history: int) -> Path:
        return self.directory / f"{name_hash:016x}-{history:012x}.spool"

    def namesakes(self, name_hash: int) -> list[Path]:
        """The main files that exist, here or archived, of the histories whose name has this hash."""
        paths = (self.main_file(name_hash, history) for history in sorted(self.histories(name_hash)))
        return [path for path in paths if path.exists() or archived(path).exists()]

    def histories(self, name_hash: int) -> set[int]:
        """All that were ever added with this hash."""
        if not self._bucket(name_hash).exists():
            return set()
        rows = self._bucket(name_hash).read_bytes()
        whole_rows = _ROW.iter_unpack(rows[: len(rows) - len(rows) % _ROW.size])
        return {history for hashed, history in whole_rows if hashed == name_hash}

    def _add_row(self, name_hash: int, history: int) -> None:
        _append(self._bucket(name_hash), _ROW.pack(name_hash, history))

    def _bucket(self, name_hash: int) -> Path:
        return self.directory / f"index.{name_hash >> 56:02x}"


def _append(path: Path, content: bytes) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
    try:
        os.write(descriptor, content)
    finally:
        os.close(descriptor)
