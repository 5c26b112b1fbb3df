"""The common calls with direct stamps, made without a draft, which would take as long again as the rest."""

from functools import partial
from operator import setitem
from threading import get_ident

from . import encoding, stamps
from .clocks import DirectClock, Link
from .history import Value, change_head, heard_record
from .own_errors import is_own
from .recorder import MAX_TRUE_FLAGS, Recorder


class DirectRecorder(Recorder):
    """Commits a call at once if it is one record. Any other, and one that is overtaken, goes the general way."""

    _clock: DirectClock

    def stamp(self, link: Link | None) -> bytes:
        return stamps.UNREADABLE if self.trace.clock_lost else self._clock.stamp_of(self._state.peek())

    def set(self, name: str, key: str | None, value: Value, note: str | None) -> None:
        try:
            if self._set_at_once(name, key, value, note):
                return
            super().set(name, key, value, note)
        except BaseException:  # As from a signal handler.
            self._forget_timing()
            raise

    def accept(self, stamp: bytes, link: Link | None) -> None:
        try:
            if len(stamp) == stamps.DIRECT_BYTES and self._accept_at_once(stamp):
                return
        except (ValueError, stamps.OtherRun) as error:
            if not is_own(error):
                raise
        super().accept(stamp, link)

    def _set_at_once(self, name: str, key: str | None, value: Value, note: str | None) -> bool:
        state, turn = self._state.version
        flag, true, number = (name, key), self._true, self._numbers.get(name)
        before = true.get(flag) if isinstance(value, tuple) else flag in true
        if number is None or before == value or len(true) >= MAX_TRUE_FLAGS or not state.is_recording():
            return False
        if self._held and flag in self._held:
            return False
        self._sink.mark_timing(state.length)
        elapsed = max(0, self._wall_micros() - state.wall)
        record = change_head(number, key, value, note) + encoding.varint(elapsed) + encoding.key(key)
        following = state.copy()
        following.time += 1
        following.position += 1
        following.wall += elapsed
        steps = self._sink.publishing_in_place(record, following)
        if not steps:
            return False
        kept = get_ident() if value is True else value
        steps.append(partial(setitem, true, flag, kept) if value else partial(true.pop, flag))
        return self._state.commit(turn, following, steps)

    def _accept_at_once(self, stamp: bytes) -> bool:
        state, turn = self._state.version
        sender, sent_at, tainted = stamps.read_direct(self._keys.direct, stamp)
        peer = self._clock.peers.get(sender)
        if peer is None or tainted > state.tainted or not state.is_recording():
            return False
        number, latest = peer
        if sent_at <= latest:
            return bool(turn)
        following = state.copy()
        following.time = max(state.time, sent_at) + 1
        steps = self._sink.publishing_in_place(heard_record(number, sent_at - state.time), following)
        if not steps:
            return False
        steps.append(partial(setitem, self._clock.peers, sender, (number, sent_at)))
        return self._state.commit(turn, following, steps)
