"""The two kinds of stamp. A clock raises ValueError for a damaged stamp, and OtherRun for a foreign one."""

from dataclasses import dataclass, field

from . import encoding, stamps
from .history import Writer
from .stamps import DIFFERENCE, SHOWS_KEY, TAINTED, WHOLE, OtherRun

MAX_ENTRIES = 1 << 14

_TIME_LIMIT = 1 << 46


@dataclass
class Link:
    """What one end of a channel remembers."""

    sent_hash: int = 0
    sent_times: list[int] = field(default_factory=list)
    accepted_hash: int = 0
    accepted_key: int | None = None
    accepted_ids: list[int] = field(default_factory=list)


class DirectClock:
    """A message carries its sender's history id and Lamport time."""

    def __init__(self, run: str, history: int, writer: Writer) -> None:
        self._keys = stamps.RunKeys(run)
        self._id = history
        self._writer = writer
        self._numbers: dict[int, int] = {}
        self._latest: dict[int, int] = {}

    def stamp(self, link: Link | None) -> bytes:
        state = self._writer.state
        return stamps.direct(self._keys.direct, self._id, 2 * state.time + state.tainted)

    def accept(self, stamp: bytes, link: Link | None) -> None:
        if len(stamp) != stamps.DIRECT_BYTES:
            self._keys.refuse(stamp)
        sent_at, tainted = divmod(stamps.direct_clock(self._keys.direct, stamp), 2)
        sender = int.from_bytes(stamp[:6], "little")
        state = self._writer.state
        if sender == self._id and sent_at > state.time:
            raise ValueError("impossible time")
        if tainted and not state.tainted:
            self._writer.taint()
        if sender == self._id:
            return
        if sender not in self._numbers:
            self._meet(sender)
        if sent_at > self._latest.get(sender, 0):
            if self._writer.heard(self._numbers.get(sender), sent_at, tick=1):
                self._latest[sender] = sent_at

    def before_event(self) -> None:
        """Nothing waits: a receive is recorded at once."""

    def after_event(self) -> None:
        """The writer's time is the whole clock."""

    def _meet(self, sender: int) -> None:
        if len(self._numbers) == MAX_ENTRIES:
            self._numbers.clear()
            self._latest.clear()
        if (number := self._writer.peer(sender)) is not None:
            self._numbers[sender] = number


class VectorClock:
    """A message carries the latest event time of every history heard of, or what changed of that."""

    def __init__(self, run: str, history: int, writer: Writer, saved: dict[int, int]) -> None:
        self._keys = stamps.RunKeys(run)
        self._id = history
        self._writer = writer
        self._times = dict(saved)
        self._indexes = {entry: index for index, entry in enumerate(saved)}
        self._numbers: dict[int, int] = {}
        self._unrecorded = dict.fromkeys(entry for entry in saved if entry != history)

    def stamp(self, link: Link | None) -> bytes:
        latest = max(self._times.values(), default=0)
        if link is None:
            entries = b"".join(
                encoding.history_id(entry) + encoding.varint(latest - time)
                for entry, time in self._times.items()
            )
        else:
            entries = self._difference(link, latest)
        key = self._keys.vector
        form = (DIFFERENCE if link else WHOLE) + (TAINTED if self._writer.state.tainted else 0)
        body = bytes([form]) if link and link.sent_hash else bytes([form + SHOWS_KEY]) + key.to_bytes(8, "little")
        body += encoding.varint(latest) + entries if entries else b""
        hashed = encoding.hash64(key ^ (link.sent_hash if link else 0), body)
        if link:
            link.sent_hash = hashed
            link.sent_times = list(self._times.values())
        return body + encoding.check(hashed)

    def accept(self, stamp: bytes, link: Link | None) -> None:
        form = stamp[0] & ~(TAINTED | SHOWS_KEY)
        chain = link if form == DIFFERENCE else None
        if stamp[0] & SHOWS_KEY:
            key, entries_at = int.from_bytes(stamp[1:9], "little"), 9
        else:
            key, entries_at = (chain and chain.accepted_key) or self._keys.vector, 1
        hashed = encoding.hash64(key ^ (chain.accepted_hash if chain else 0), stamp[:-4])
        if len(stamp) < entries_at + 4 or not (form == WHOLE or chain) or stamp[-4:] != encoding.check(hashed):
            self._keys.refuse(stamp)
        if key != self._keys.vector:
            if chain:
                chain.accepted_hash, chain.accepted_key = hashed, key
            raise OtherRun
        if stamp[0] & TAINTED and not self._writer.state.tainted:
            self._writer.taint()
        self._merge_entries(encoding.Reader(stamp[entries_at:-4]), chain)
        if chain:
            chain.accepted_hash = hashed

    def before_event(self) -> None:
        """Records the entries that rose. Those that a gap swallows wait for the next time."""
        for entry in reversed(list(self._unrecorded)):
            if entry not in self._numbers and (number := self._writer.peer(entry)) is not None:
                self._numbers[entry] = number
            if self._writer.heard(self._numbers.get(entry), self._times[entry], tick=0):
                del self._unrecorded[entry]

    def after_event(self) -> None:
        self._raise(self._id, self._writer.state.time)

    def _difference(self, link: Link, latest: int) -> bytes:
        out = bytearray()
        following = 0
        for index, (entry, time) in enumerate(self._times.items()):
            is_new = index >= len(link.sent_times)
            if is_new or time > link.sent_times[index]:
                out += encoding.varint(index - following)
                out += encoding.history_id(entry) if is_new else b""
                out += encoding.varint(latest - time)
                following = index + 1
        return bytes(out)

    def _merge_entries(self, reader: encoding.Reader, chain: Link | None) -> None:
        latest = reader.varint() if reader.has_more() else 0
        index = -1
        while reader.has_more():
            if chain is None:
                entry = reader.number(encoding.ID_BYTES)
            else:
                index += 1 + reader.varint()
                if index > len(chain.accepted_ids) or index >= MAX_ENTRIES:
                    raise ValueError("unknown index")
                if index == len(chain.accepted_ids):
                    chain.accepted_ids.append(reader.number(encoding.ID_BYTES))
                entry = chain.accepted_ids[index]
            self._merge(entry, latest - reader.varint())

    def _merge(self, entry: int, time: int) -> None:
        if not 0 < time < _TIME_LIMIT:
            raise ValueError("impossible time")
        if time <= self._times.get(entry, 0):
            return
        others = len(self._times) - (self._id in self._times)
        if entry == self._id or (entry not in self._times and others == MAX_ENTRIES - 1):
            raise ValueError("an entry that this clock cannot take")
        self._raise(entry, time)
        self._unrecorded[entry] = None

    def _raise(self, entry: int, time: int) -> None:
        index = self._indexes.setdefault(entry, len(self._indexes))
        self._times[entry] = time
        self._writer.sink.save_entry(index, entry, time)
