"""The two kinds of stamp. A clock raises ValueError for a damaged stamp, and OtherRun for a foreign one."""

from dataclasses import dataclass, field

from . import encoding, stamps
from .history import State, Writer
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

    def __init__(self, run: str, history: int) -> None:
        self._keys = stamps.RunKeys(run)
        self._id = history
        self.peers: dict[int, tuple[int, int]] = {}
        """Each one's number, and the latest time recorded of it."""

    def stamp(self, writer: Writer, link: Link | None) -> bytes:
        return self.stamp_of(writer.state)

    def stamp_of(self, state: State) -> bytes:
        return stamps.direct(self._keys.direct, self._id, 2 * state.time + state.tainted)

    def accept(self, writer: Writer, stamp: bytes, link: Link | None) -> None:
        if len(stamp) != stamps.DIRECT_BYTES:
            self._keys.refuse(stamp)
        sender, sent_at, tainted = stamps.read_direct(self._keys.direct, stamp)
        if sender == self._id and sent_at > writer.state.time:
            raise ValueError("impossible time")
        if tainted and not writer.state.tainted:
            writer.taint()
        if sender == self._id:
            return
        number, latest = self.peers.get(sender) or (self._meet(writer, sender), 0)
        if sent_at > latest and writer.heard(number, sent_at, tick=1):
            writer.later(self.peers.update, {sender: (number, sent_at)})

    def before_event(self, writer: Writer) -> None:
        """Nothing waits: a receive is recorded at once."""

    def after_event(self, writer: Writer) -> None:
        """The writer's time is the whole clock."""

    def _meet(self, writer: Writer, sender: int) -> int | None:
        if len(self.peers) == MAX_ENTRIES:
            writer.later(self.peers.clear)
        if (number := writer.peer(sender)) is not None:
            writer.later(self.peers.update, {sender: (number, 0)})
        return number


class VectorClock:
    """A message carries the latest event time of every history heard of, or what changed of that.

    A draft does not see its own changes of the clock. So it has one accept, or else at most one
    before_event and one after_event.
    """

    def __init__(self, run: str, history: int, saved: dict[int, int]) -> None:
        self._keys = stamps.RunKeys(run)
        self._id = history
        self._times = dict(saved)
        self._indexes = {entry: index for index, entry in enumerate(saved)}
        self._numbers: dict[int, int] = {}
        self._unrecorded = dict.fromkeys(entry for entry in saved if entry != history)

    def stamp(self, writer: Writer, link: Link | None) -> bytes:
        latest = max(self._times.values(), default=0)
        if link is None:
            entries = b"".join(
                encoding.history_id(entry) + encoding.varint(latest - time) for entry, time in self._times.items()
            )
        else:
            entries = self._difference(link, latest)
        key = self._keys.vector
        form = (DIFFERENCE if link else WHOLE) + (TAINTED if writer.state.tainted else 0)
        body = bytes([form]) if link and link.sent_hash else bytes([form + SHOWS_KEY]) + key.to_bytes(8, "little")
        body += encoding.varint(latest) + entries if entries else b""
        hashed = encoding.hash64(key ^ (link.sent_hash if link else 0), body)
        if link:
            writer.later(vars(link).update, {"sent_hash": hashed, "sent_times": list(self._times.values())})
        return body + encoding.check(hashed)

    def accept(self, writer: Writer, stamp: bytes, link: Link | None) -> None:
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
                writer.later(vars(chain).update, {"accepted_hash": hashed, "accepted_key": key})
            raise OtherRun
        if stamp[0] & TAINTED and not writer.state.tainted:
            writer.taint()
        ids = list(chain.accepted_ids) if chain else None
        risen = self._risen(encoding.Reader(stamp[entries_at:-4]), ids)
        if risen:
            self._raise(writer, risen)
            writer.later(self._unrecorded.update, dict.fromkeys(risen))
        if chain:
            writer.later(vars(chain).update, {"accepted_hash": hashed, "accepted_ids": ids})

    def before_event(self, writer: Writer) -> None:
        """Records the entries that rose. Those that a gap swallows wait for the next time."""
        for entry in reversed(list(self._unrecorded)):
            number = self._numbers.get(entry)
            if number is None and (number := writer.peer(entry)) is not None:
                writer.later(self._numbers.update, {entry: number})
            if writer.heard(number, self._times[entry], tick=0):
                writer.later(self._unrecorded.pop, entry)

    def after_event(self, writer: Writer) -> None:
        self._raise(writer, {self._id: writer.state.time})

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

    def _risen(self, reader: encoding.Reader, ids: list[int] | None) -> dict[int, int]:
        """The stamp's entries that are news. A difference adds to its channel's ids."""
        risen: dict[int, int] = {}
        latest = reader.varint() if reader.has_more() else 0
        index = -1
        while reader.has_more():
            if ids is None:
                entry = reader.number(encoding.ID_BYTES)
            else:
                index += 1 + reader.varint()
                if index > len(ids) or index >= MAX_ENTRIES:
                    raise ValueError("unknown index")
                if index == len(ids):
                    ids.append(reader.number(encoding.ID_BYTES))
                entry = ids[index]
            time = latest - reader.varint()
            if not 0 < time < _TIME_LIMIT:
                raise ValueError("impossible time")
            if time > risen.get(entry, self._times.get(entry, 0)):
                risen[entry] = time
        others = len(self._times) - (self._id in self._times) + sum(entry not in self._times for entry in risen)
        if self._id in risen or others >= MAX_ENTRIES:
            raise ValueError("an entry that this clock cannot take")
        return risen

    def _raise(self, writer: Writer, risen: dict[int, int]) -> None:
        added: dict[int, int] = {}
        for entry, time in risen.items():
            index = self._indexes.get(entry)
            if index is None:
                index = added[entry] = len(self._indexes) + len(added)
            writer.steps += writer.sink.saving_entry(index, entry, time)
        writer.later(self._indexes.update, added)
        writer.later(self._times.update, risen)
