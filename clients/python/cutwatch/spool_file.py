"""A history's main file and its overflow files, as their writer sees them."""

import _thread
import os
import struct
import zlib
from functools import partial
from operator import setitem
from pathlib import Path

from . import mapping, real_time, spool_layout
from .atomic import Step
from .block_reserve import BlockReserve
from .copy_on_write import DiskWatch
from .history import State
from .own_errors import is_own, suppress_own
from .spool_layout import (
    ARCHIVABLE,
    BLOCK,
    COMMIT,
    ENDING,
    ENTRIES,
    LAST_SEEN,
    RELEASED,
    SLOT_TABLE,
    SLOTS,
    SLOTS_AT,
    SPILLED,
    STATE,
    STATES,
    TIMING,
    UNRECORDED,
)
from .writer_lock import WriterLock

_BLOCKS_IN_A_FILE = (1 << 20) // BLOCK
_CHECKSUM = struct.Struct("<II")
_PRESENT = 1 << 48
_GAP_BYTES = 16
_RESERVED_BYTES = 256
_RETRY_SECONDS = 0.05
_STORES_KEEP_THEIR_ORDER = os.uname().machine == "x86_64"


class SpoolFile:
    """Writes one history. With no thread of its own, it spills a backlog in the call that needs room.

    The file stays mapped after the close, for report_unrecorded and set_heard_late.
    """

    def __init__(self, path: Path, lock: WriterLock | None, limit: int) -> None:
        """With no lock, it is only for reading."""
        self._path = path
        self._lock = lock
        self._limit = limit
        self._lost_stamp_mark = str(path.with_name("lost-stamp"))
        with path.open("r+b") as file:
            self._map = mapping.shared_bytes(file.fileno(), os.fstat(file.fileno()).st_size)
            self._disk = DiskWatch(path, file.fileno())
            self._reserve = BlockReserve(path) if mapping.is_on_xfs(file.fileno()) else None
        # An item of this view is read and written by one instruction, so it is never torn.
        self._words = self._map.cast("Q")
        self._fence = [] if _STORES_KEEP_THEIR_ORDER else _fence()
        self._retry_at = 0.0
        self._room_end = 0
        """Up to here there is known to be room, whatever becomes of any draft."""

    def mark_opened(self) -> None:
        """Tells the shipper that a successor would know to look in the archive, and children that this one runs."""
        if self._map[spool_layout.VERSION_AT] < spool_layout.FIRST_VERSION_WITH_CHECKSUMS:
            self._store_now(spool_layout.FIRST_CHECKED, self._load(SPILLED) // BLOCK)
        self._map[spool_layout.VERSION_AT] = spool_layout.VERSION
        self._words[ARCHIVABLE // 8] = 1
        self._store_now(ENDING, 0)

    def mark_life(self) -> None:
        """Call it before the first record of a life."""
        start = self._length()
        try:
            if spool_layout.mark_life(self._path, start, self._load(spool_layout.LIFE_START)):
                self._store_now(spool_layout.LIFE_START, start)
        except OSError as error:
            # A disk that refuses new files must not cost the records of a restart, which need none.
            if start == 0 or not is_own(error):
                raise

    def mark_unborn(self) -> None:
        """Call it before the first record of an unborn life."""
        self._store_now(spool_layout.UNBORN_AFTER, spool_layout.last_alive_micros(bytes(self._map[:SLOTS_AT])) + 1)

    def mark_born(self) -> None:
        self._store_now(spool_layout.UNBORN_AFTER, 0)

    def mark_found_dead(self, wall_micros: int) -> None:
        """Call it before a seal."""
        self._store_now(spool_layout.FOUND_DEAD, wall_micros)

    def mark_ended_as_double(self) -> None:
        """Call it after the RESTART by which a namesake ends it."""
        self._store_now(spool_layout.ENDED_AS_DOUBLE, self.state().time)

    def is_ended_as_double(self) -> bool:
        """Whether nothing has happened to it since a namesake ended it."""
        state = self.state()
        untouched = not self._load(UNRECORDED) and not self.was_heard_late()
        return state.ended and 0 < state.time == self._load(spool_layout.ENDED_AS_DOUBLE) and untouched

    def report_unrecorded(self) -> bool:
        self._store_now(UNRECORDED, 1)
        if not self._load(ENDING) and not self.state().ended:
            return True
        with suppress_own(OSError):
            self._leave_archive()
        return False

    def give_up(self, word: int = UNRECORDED // 8) -> None:
        self._words[word] = 1

    def set_heard_late(self, heard: bool) -> None:
        self._store_now(spool_layout.HEARD_LATE, int(heard))

    def was_heard_late(self) -> bool:
        return bool(self._load(spool_layout.HEARD_LATE))

    def begin_ending(self) -> bool:
        self._store_now(ENDING, 1)
        return bool(self._load(UNRECORDED))

    def clearing_unrecorded(self) -> Step:
        return self._storing(UNRECORDED, 0)

    def was_stamp_lost(self) -> bool:
        return os.access(self._lost_stamp_mark, os.F_OK)

    def is_empty(self) -> bool:
        return self._length() == 0

    def state(self) -> State:
        """As last committed."""
        now, position, wall, counts = STATE.unpack_from(self._map, STATES + STATE.size * (self._load(COMMIT) & 1))
        dropping, tainted, ended = bool(counts & 1), bool(counts & 2), bool(counts & 4)
        peers, flags = counts >> 32, (counts & 0xFFFFFFFF) >> 3
        return State(now, position, wall, peers, flags, dropping, tainted, ended, self._load(SPILLED), self._length())

    def last_seen(self) -> int:
        """When a shipper last saw a process of this history alive, or 0."""
        return self._load(LAST_SEEN)

    def entries(self) -> dict[int, int]:
        saved = {}
        for history, latest in struct.iter_unpack("<QQ", bytes(self._map[ENTRIES:])):
            if not history:
                break
            saved[history - _PRESENT] = latest
        return saved

    def mark_timing(self, length: int) -> None:
        self._before_stores()
        if self._lock:
            self._lock.retake_if_due()
        if self._words[TIMING // 8] <= length:
            self._words[TIMING // 8] = length + 1

    def clearing_timing(self, length: int) -> Step:
        return self._storing(TIMING, length)  # Not 0: a shipper may have read a shorter length just before.

    def has_room(self, size: int, state: State, overdrawing: bool) -> bool:
        end = state.length + size
        if not overdrawing and self._disk.is_nearly_full():
            return False
        if end <= self._room_end:
            return True
        released = self._load(RELEASED)
        if not overdrawing and end - released > self._limit + state.allowance:
            return False
        slots_end = (self._first_kept(self._load(SPILLED)) + SLOTS) * BLOCK
        self._room_end = min(released + self._limit, slots_end - _RESERVED_BYTES)
        end += _GAP_BYTES if overdrawing else _RESERVED_BYTES
        if end <= self._slots_end(state):
            return True
        self._spill(state)
        return end <= self._slots_end(state)

    def has_recovered(self, state: State) -> bool:
        if self._length() - self._load(RELEASED) > self._limit // 2 or self._disk.is_nearly_full():
            return False
        if self._slots_end(state) - self._length() > SLOTS // 2 * BLOCK:
            return True
        if real_time.monotonic_seconds() < self._retry_at:
            return False
        if not self._spill(state):
            self._retry_at = real_time.monotonic_seconds() + _RETRY_SECONDS
        return real_time.monotonic_seconds() >= self._retry_at

    def publishing(self, records: bytes, state: State) -> list[Step]:
        length = self._length()
        steps = [self._storing(SPILLED, state.spilled), *self._fence] if state.spilled > self._load(SPILLED) else []
        started: dict[int, int] = {}
        while records:
            block, within = divmod(length, BLOCK)
            slot = self._slot(block)
            if within == 0:
                slot = started[block] = self._free_slot(block, started, state)
                steps.append(partial(setitem, self._map, SLOT_TABLE + block % SLOTS, slot))
            piece, records = records[: BLOCK - within], records[BLOCK - within :]
            steps.append(self._copying(SLOTS_AT + slot * BLOCK + within, piece))
            length += len(piece)
        return steps + self._committing(state)

    def publishing_in_place(self, record: bytes, state: State) -> list[Step]:
        block, within = divmod(state.length, BLOCK)
        state.length += len(record)
        if not 0 < within <= BLOCK - len(record) or state.length > self._room_end or self._disk.is_nearly_full():
            return []
        return [self._copying(SLOTS_AT + self._slot(block) * BLOCK + within, record), *self._committing(state)]

    def saving_entry(self, index: int, history: int, time: int) -> list[Step]:
        at = ENTRIES + 16 * index
        return [self._storing(at + 8, time), self._storing(at, history + _PRESENT)]

    def sync(self) -> None:
        with self._path.open("r+b") as file:
            os.fdatasync(file.fileno())

    def close(self) -> None:
        reserve, self._reserve = self._reserve, None
        if reserve:
            reserve.free()
        if self._lock:
            self._lock.close()

    def _before_stores(self) -> None:
        if reserve := self._reserve:
            reserve.tend_if_due()

    def _leave_archive(self) -> None:
        """No shipper looks at a spool there."""
        if spool_layout.archived(self._path).exists():
            lock = WriterLock.acquire(self._path, show_alive=False)
            if isinstance(lock, WriterLock):
                try:
                    spool_layout.restore(self._path, direct=len(self._map) == ENTRIES)
                finally:
                    lock.close()

    def _spill(self, state: State) -> bool:
        """Copies the full, unreleased blocks to overflow files. False if the disk refuses."""
        try:
            for block in range(self._first_kept(state.spilled), self._length() // BLOCK):
                at = SLOTS_AT + self._slot(block) * BLOCK
                content = bytes(self._map[at : at + BLOCK])
                if block >= self._first_kept(self._load(SPILLED)):  # Otherwise its slot may have been reused.
                    number, before = divmod(block, _BLOCKS_IN_A_FILE)
                    with open(os.open(f"{self._path}.{number}", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                        is_short = file.seek(0, os.SEEK_END) < before * self._spilled_size(block - 1)
                        if is_short and self._load(RELEASED) < block * BLOCK:
                            return False  # It has been truncated, and nothing behind a hole can be shipped.
                        file.seek(before * self._spilled_size(block))
                        file.write((content + self._checksum(block, content))[: self._spilled_size(block)])
                state.spilled = (block + 1) * BLOCK
            return True
        except OSError as error:
            if not is_own(error):
                raise
            return False

    def _spilled_size(self, block: int) -> int:
        has_any = self._map[spool_layout.VERSION_AT] >= spool_layout.FIRST_VERSION_WITH_CHECKSUMS
        return BLOCK + _CHECKSUM.size if has_any and block >= self._load(spool_layout.FIRST_CHECKED) else BLOCK

    def _checksum(self, block: int, content: bytes) -> bytes:
        return _CHECKSUM.pack(zlib.crc32(struct.pack("<QQ", self._load(spool_layout.HISTORY), block) + content), 1)

    def _length(self) -> int:
        return self._load(COMMIT) >> 1

    def _slots_end(self, state: State) -> int:
        return (self._first_kept(state.spilled) + SLOTS) * BLOCK

    def _first_kept(self, spilled: int) -> int:
        return max(self._load(RELEASED), spilled) // BLOCK

    def _free_slot(self, block: int, started: dict[int, int], state: State) -> int:
        taken = {started.get(kept, self._slot(kept)) for kept in range(self._first_kept(state.spilled), block)}
        return min(set(range(SLOTS)) - taken)

    def _slot(self, block: int) -> int:
        return self._map[SLOT_TABLE + block % SLOTS]

    def _load(self, at: int) -> int:
        return self._words[at // 8]

    def _storing(self, at: int, value: int) -> Step:
        return partial(setitem, self._words, at // 8, value)

    def _copying(self, at: int, content: bytes) -> Step:
        return partial(setitem, self._map, slice(at, at + len(content)), content)

    def _committing(self, state: State) -> list[Step]:
        self._before_stores()
        counts = state.peers << 32 | state.flags << 3 | state.ended << 2 | state.tainted << 1 | state.dropping
        spare = ~self._words[COMMIT // 8] & 1
        at = STATES + STATE.size * spare
        saving = partial(STATE.pack_into, self._map, at, state.time, state.position, state.wall, counts)
        return [saving, *self._fence, partial(setitem, self._words, COMMIT // 8, 2 * state.length + spare)]

    def _store_now(self, at: int, value: int) -> None:
        """Others see it before any later load of this thread."""
        self._before_stores()
        self._words[at // 8] = value
        for step in _fence():
            step()


def _fence() -> list[Step]:
    """Python has no memory fence, but an unlock followed by a lock is one."""
    # Libraries of green threads replace the other locks with Python code.
    lock = vars(_thread)["RLock"]()
    return [partial(lock.acquire), partial(lock.release)] * 2
