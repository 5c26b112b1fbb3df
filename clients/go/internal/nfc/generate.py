"""Writes unicode13.txt from the tables of Python 3.10 or later. Run it with `go generate`."""

import sys
import textwrap
import unicodedata
from collections.abc import Iterator
from pathlib import Path

from cutwatch.unicode13 import STRETCH


def entries(character: str) -> Iterator[str]:
    if combining_class := unicodedata.combining(character):
        yield f"{ord(character):x}^{combining_class:x}"
    parts = unicodedata.decomposition(character).split()
    if parts and not parts[0].startswith("<"):
        sign = "=" if unicodedata.is_normalized("NFC", character) else ">"
        yield f"{ord(character):x}{sign}" + "+".join(f"{int(part, 16):x}" for part in parts)


if __name__ == "__main__":
    characters = filter(STRETCH.match, map(chr, range(sys.maxunicode + 1)))
    table = " ".join(entry for character in characters for entry in entries(character))
    Path("unicode13.txt").write_text(textwrap.fill(table, 160) + "\n")
