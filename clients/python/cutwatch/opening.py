"""Opens a probe: on its dead predecessor's history if there is one, and else on a new one."""

import logging
import os
import pwd
import re
import secrets
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from . import boot, encoding, forebears, real_time, spool_layout
from .atomic import this_process
from .direct_recorder import DirectRecorder
from .history import Identity
from .name_index import NameIndex
from .own_errors import is_own
from .ownership import Owner
from .probe import Probe
from .recorder import NoRoom, Recorder
from .spool_file import SpoolFile
from .spool_layout import Predecessor
from .stamps import UNREADABLE
from .unicode13 import nfc
from .writer_lock import WriterLock

DEFAULT_STAMPS = "direct"

_DEFAULT_LIMIT = 1 << 30
_LEAST_LIMIT = 16 << 10
_RANDOM_ID_BITS = 36
_GROUP_HISTORIES = 12
_MAX_TRIES = 20
_WATCHED_MICROS = 1_000_000
"""A running shipper finds a death well within this."""


def open_probe(
    process: str,
    *,
    run: str | None = None,
    spool: str | Path | None = None,
    stamps: str | None = None,
    spool_limit: int | None = None,
    context: Callable[[], str | None] | None = None,
) -> Probe:
    """Opens a probe. A setting that is not given comes from its CUTWATCH_ environment variable.

    With no run, the probe does nothing. Raises ValueError for a bad name or setting, and OSError
    if the spool cannot be created.
    """
    run = _run_from_environment() if run is None else run
    if not run:
        return Probe(None, enabled=False)
    run, process = _checked_name("run", run), _checked_name("process", process)
    kind = (stamps or os.environ.get("CUTWATCH_STAMPS") or DEFAULT_STAMPS).lower()
    if kind not in ("vector", "direct"):
        raise ValueError(f'stamps are vector or direct, not "{kind}"')
    limit = _limit_from_environment() if spool_limit is None else spool_limit
    if limit < _LEAST_LIMIT:
        raise ValueError(f"the spool limit must be at least {_LEAST_LIMIT} bytes, not {limit}")
    root = Path(spool or os.environ.get("CUTWATCH_SPOOL") or _home() / ".cutwatch" / "spool")

    def attempt(run: str) -> Probe:
        opener = _Opener(_run_directory(root, run), run, process, kind == "direct", limit)
        origin = forebears.Origin(this_process(), run, kind, process)
        recorder = opener.open(forebears.stamps(origin, opener.has_history))
        probe = Probe(recorder, open_in_child=opener.open_child, on_close=forebears.note_close, context=context)
        forebears.note_open(probe, origin, recorder.trace if recorder else None)
        return probe

    for _ in range(_MAX_TRIES - 1):
        # The directory went meanwhile, as that of a deleted run does, perhaps just after a failed mkdir.
        with suppress(FileNotFoundError, FileExistsError):
            return attempt(run)
    return attempt(run)


def _home() -> Path:
    return Path(os.environ.get("HOME") or pwd.getpwuid(os.getuid()).pw_dir)


class _Finished(Exception):
    """The run has finished, so nothing is recorded."""


class _Opened(NamedTuple):
    recorder: Recorder
    file: SpoolFile


@dataclass(frozen=True)
class _Opener:
    directory: Path
    run: str
    process: str
    direct: bool
    limit: int

    def open(self, inherited: list[bytes]) -> Recorder | None:
        try:
            self._check_unfinished()
            index = NameIndex(self.directory)
            namesakes = index.namesakes(_hash(self.process))
            found = (spool_layout.continuable(path, self.process, self.direct) for path in namesakes)
            return self._succeed(sorted(filter(None, found), reverse=True), index, inherited)
        except _Finished:
            return None

    def has_history(self, process: str, history: int) -> bool:
        return history in NameIndex(self.directory).histories(_hash(process))

    def open_child(self) -> Recorder | None:
        """A forked child is no restart: continuing a dead sibling's history would order the two."""
        try:
            self._check_unfinished()
            return self._create(NameIndex(self.directory), forked=True, inherits=True).recorder
        except _Finished:
            return None

    def _succeed(self, earlier: list[Predecessor], index: NameIndex, inherited: list[bytes]) -> Recorder:
        """The histories come last alive first, since the newest may be a second copy that came and went."""
        heard = list(inherited)
        for predecessor in (each for each in earlier if not each.forked):
            doubles = _doubles_of(predecessor, earlier)
            try:
                opened = self._continue(predecessor, inherits=bool(heard or doubles))
            except NoRoom:  # Room may never return, as after the loss of a backlog's file.
                logging.getLogger("cutwatch").warning(
                    "not continuing %s: the disk is full, or its backlog is damaged", predecessor.path
                )
                heard.append(UNREADABLE)
                continue
            if isinstance(opened, _Opened):
                for other, is_sure in doubles.items():
                    if last := self._stamp_if_ended(other) or self._end(other):
                        heard.append(last if is_sure else UNREADABLE)
                break
            if self._give_up_on(predecessor, opened):
                heard.append(UNREADABLE)  # If it has, this process follows all that it had heard.
        else:
            opened = self._create(index, forked=False, inherits=bool(heard))
            if heard:
                opened.file.mark_unborn()
            opened.recorder.open()
        for stamp in heard:
            opened.recorder.accept(stamp, None)
        opened.recorder.note_birth()
        opened.file.mark_born()
        return opened.recorder

    def _end(self, double: Predecessor) -> bytes | None:
        """Returns its last stamp, unless it lives. It holds it as a sealer does, so that a sibling waits for it."""
        try:
            opened = self._continue(double, inherits=True, show_alive=False)
            if isinstance(opened, Owner):
                return UNREADABLE if self._give_up_on(double, opened) else None
            opened.file.mark_ended_as_double()
            stamp = opened.recorder.stamp(None)
            opened.recorder.close()
            self._check_unfinished()  # The shipper may have listed it without that last event.
            return stamp
        except (_Finished, NoRoom):
            return UNREADABLE

    def _stamp_if_ended(self, double: Predecessor) -> bytes | None:
        """Of one that an earlier restart has ended. With no lock, it must look again afterwards."""
        for path in double.path, spool_layout.archived(double.path):
            with suppress(FileNotFoundError):
                file = SpoolFile(path, None, self.limit)
                state = file.state()
                if not file.is_ended_as_double():
                    return None
                stamp = self._recorder(double.history, file, _wall_micros, inherits=False).peek_stamp()
                return stamp if file.state() == state else None
        return None

    def _give_up_on(self, passed_over: Predecessor, owner: Owner) -> bool:
        """Returns whether its process may have died. No RESTART then ends its open intervals, so a gap must."""
        if owner is not Owner.UNKNOWN:
            return False
        now = spool_layout.continuable(passed_over.path, self.process, self.direct)
        if now and now.last_alive_micros > passed_over.last_alive_micros:
            return False
        with suppress(FileNotFoundError):
            SpoolFile(passed_over.path, None, self.limit).give_up()
        return True

    def _continue(self, predecessor: Predecessor, inherits: bool, show_alive: bool = True) -> _Opened | Owner:
        """Returns the owner if the history cannot be had. One that inherits has no interval until note_birth."""
        lock = WriterLock.acquire(predecessor.path, show_alive=False)
        if isinstance(lock, WriterLock):
            self._seal(predecessor, lock)
            lock = WriterLock.acquire(predecessor.path, show_alive=show_alive)
        if isinstance(lock, Owner):
            return lock
        with _closed_on_failure(lock):
            self._check_unfinished()
            spool_layout.restore(predecessor.path, self.direct)
            if not predecessor.path.exists():  # Its shipper has just discarded it, so it is passed over.
                lock.close()
                return Owner.ALIVE
            file = self._take(predecessor.path, lock)
            recorder = self._recorder(predecessor.history, file, _wall_micros, inherits)
            if inherits:
                file.mark_unborn()
            if file.is_empty():
                recorder.open()
            else:
                try:
                    recorder.restart(inherits or file.was_heard_late())
                except NoRoom:
                    file.give_up()  # No RESTART ends its open intervals, so a gap must.
                    raise
                if file.was_heard_late():
                    recorder.accept(UNREADABLE, None)
                    file.set_heard_late(False)
                file.sync()  # Or a power loss could bring back a header that says "ended".
            return _Opened(recorder, file)

    def _seal(self, dead: Predecessor, lock: WriterLock) -> None:
        """Until the seal, a shipper would take a successor's lock for a sign that the dead one lives."""
        with closing(lock), suppress(FileNotFoundError):  # One that is archived has ended.
            file = SpoolFile(dead.path, lock, self.limit)
            if not file.is_empty() and not file.state().ended:
                now = _wall_micros()
                file.mark_found_dead(now)
                self._recorder(dead.history, file, file.last_seen, inherits=False).close(dead_by=now)

    def _create(self, index: NameIndex, forked: bool, inherits: bool) -> _Opened:
        history = _new_id(index)
        index.add(_hash(self.process), history)
        path = index.main_file(_hash(self.process), history)
        lock = WriterLock.acquire(path)
        if isinstance(lock, Owner):
            raise OSError(f"cannot lock a new history in {index.directory}")
        with _closed_on_failure(lock):
            spool_layout.create(path, history, self.process, self.direct, forked)
            file = self._take(path, lock)
            return _Opened(self._recorder(history, file, _wall_micros, inherits), file)

    def _take(self, path: Path, lock: WriterLock) -> SpoolFile:
        # The shipper marks the finish before it looks, so it sees this probe or is seen by it.
        self._check_unfinished()
        file = SpoolFile(path, lock, self.limit)
        file.mark_opened()
        file.mark_life()
        return file

    def _recorder(self, history: int, file: SpoolFile, wall_micros: Callable[[], int], inherits: bool) -> Recorder:
        host = encoding.storable(os.uname().nodename)
        identity = Identity(self.direct, history, self.process, host, inherits, boot.provenance(self.directory.parent))
        kind = DirectRecorder if self.direct else Recorder
        return kind(self.run, identity, file, file.state(), file.entries(), wall_micros)

    def _check_unfinished(self) -> None:
        if _has_finished(self.directory, self.run):
            raise _Finished


def _doubles_of(taken: Predecessor, earlier: list[Predecessor]) -> dict[Predecessor, bool]:
    """The others that may have been the process.

    Those are each that may have outlived it, as a daemon does, and the newest copy, which may have replaced it.
    One has False if nothing shows that it did. To hear it could then hide a race.
    """
    untried = [each for each in earlier[earlier.index(taken) + 1 :] if not each.forked]
    children = [each for each in earlier if each.forked]
    # If the clock has been set back, even after a step forward, its times may be later than a survivor's.
    is_ahead = max(taken.ahead_micros, taken.last_alive_micros - _wall_micros()) > _WATCHED_MICROS
    newest = max([taken, *untried], key=lambda each: 1000 * each.opened_millis - is_ahead * each.ahead_micros)
    return {
        each: each is newest
        or each.last_alive_micros > taken.last_alive_micros
        or (not is_ahead and each.dead_by_micros - each.last_alive_micros <= _WATCHED_MICROS)
        for each in children + untried
        if each is newest or is_ahead or each.dead_by_micros > taken.last_alive_micros
    }


@contextmanager
def _closed_on_failure(lock: WriterLock) -> Iterator[None]:
    try:
        yield
    except BaseException:
        lock.close()
        raise


def _wall_micros() -> int:
    return real_time.wall_nanos() // 1000


def _new_id(index: NameIndex) -> int:
    """Stores keep together the histories whose ids differ only in the random bits."""
    group = _hash(f"{boot.boot_id()}{ascii(index.directory)}") + index.count() // _GROUP_HISTORIES
    return (group << _RANDOM_ID_BITS | secrets.randbits(_RANDOM_ID_BITS)) % (1 << 8 * encoding.ID_BYTES)


def _run_directory(root: Path, run: str) -> Path:
    directory = root.resolve() / f"{_hash(run):016x}.run"
    name = directory / "name"
    if not name.exists():
        for missing in [*reversed(directory.parents), directory]:
            missing.mkdir(0o700, exist_ok=True)
        spool_layout.sync_directory(directory.parent)
        spool_layout.write_durably(name, run.encode())
    elif name.read_bytes() != run.encode():
        raise OSError(f"{directory} belongs to another run")
    return directory


def _has_finished(directory: Path, run: str) -> bool:
    mark = directory / "finished"
    if not mark.exists():
        return False
    # The mark may be that of an earlier run of this name, and the new one must then get a gap.
    trace = directory / "turned-away"
    try:
        if not trace.exists():
            trace.touch(0o600)
            spool_layout.sync_directory(directory)
    except OSError as error:
        if not is_own(error):
            raise
        logging.getLogger("cutwatch").warning("cannot note that a probe came too late: %s", error)
    # A shipper removes the mark before it looks for the trace, so one sees what the other did.
    finished = mark.exists()
    if finished:
        logging.getLogger("cutwatch").warning("run %s has finished, so nothing is recorded", run)
    return finished


def _run_from_environment() -> str:
    """As UTF-8 if it can be, whatever the locale."""
    name = os.environ.get("CUTWATCH_RUN", "")
    try:
        return os.fsencode(name).decode()
    except UnicodeError:
        return name


def _limit_from_environment() -> int:
    text = os.environ.get("CUTWATCH_SPOOL_LIMIT")
    if not text:
        return _DEFAULT_LIMIT
    size = re.fullmatch(r"([0-9]+)(?: ?([kmg])(?:i?b)?)?", text.lower())
    if not size:
        raise ValueError(f'CUTWATCH_SPOOL_LIMIT is a size such as 65536, 64M or 2G, not "{text}"')
    return int(size[1]) << 10 * " kmg".index(size[2] or " ")


def _checked_name(what: str, name: str) -> str:
    normal = nfc(name)
    if not normal or encoding.storable(normal) != normal:
        raise ValueError(f"a {what}'s name must be 1 to {encoding.MAX_TEXT_BYTES} bytes of valid Unicode")
    return normal


def _hash(name: str) -> int:
    return encoding.hash64(0, name.encode())
