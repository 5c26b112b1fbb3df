"""Opens a probe: on its dead predecessor's history if there is one, and else on a new one."""

import functools
import logging
import os
import pwd
import re
import secrets
import time
import unicodedata
from pathlib import Path

from . import encoding, spool_file
from .clocks import DirectClock, VectorClock
from .history import Writer
from .name_index import NameIndex
from .probe import Probe
from .recorder import Recorder
from .writer_lock import WriterLock

DEFAULT_STAMPS = "direct"

_DEFAULT_LIMIT = 1 << 30
_LEAST_LIMIT = 16 << 10
_RANDOM_ID_BITS = 36
_GROUP_HISTORIES = 12


def open_probe(
    process: str,
    *,
    run: str | None = None,
    spool: str | Path | None = None,
    stamps: str | None = None,
    spool_limit: int | None = None,
) -> Probe:
    """Opens a probe. A setting that is not given comes from its CUTWATCH_ environment variable.

    With no run, the probe does nothing. Raises ValueError for a bad name or setting, and OSError
    if the spool cannot be created.
    """
    run = os.environ.get("CUTWATCH_RUN") if run is None else run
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
    open_recorder = functools.partial(_open_recorder, _run_directory(root, run), run, process, kind == "direct", limit)
    # A forked child is no restart: continuing a dead sibling's history would order the two.
    return Probe(open_recorder(inherit=True), open_in_child=lambda: open_recorder(inherit=False))


def _home() -> Path:
    return Path(os.environ.get("HOME") or pwd.getpwuid(os.getuid()).pw_dir)


def _open_recorder(directory: Path, run: str, process: str, direct: bool, limit: int, inherit: bool) -> Recorder | None:
    if _has_finished(directory, run):
        return None
    index = NameIndex(directory)
    namesakes = index.namesakes(_hash(process)) if inherit else []
    _seal_dead(namesakes, run, process, direct, limit)
    path, history, lock = _claim_history(index, namesakes, process, direct)
    try:
        spool_file.restore(path, direct)
        if not path.exists():
            spool_file.create(path, history, process, direct)
        # The shipper marks the finish before it looks, so it sees this probe or is seen by it.
        if _has_finished(directory, run):
            lock.close()
            return None
        file = spool_file.SpoolFile(path, lock, limit)
        file.mark_opened()
        writer = Writer(file, file.roll_back(), _wall_micros)
        recorder = _recorder(run, history, direct, file, writer)
        if file.length == 0:
            writer.open(direct, history, process, encoding.storable(os.uname().nodename))
        else:
            recorder.restart()
            file.sync_header()
        return recorder
    except OSError:
        lock.close()
        raise


def _recorder(run: str, history: int, direct: bool, file: spool_file.SpoolFile, writer: Writer) -> Recorder:
    if direct:
        return Recorder(writer, DirectClock(run, history, writer))
    return Recorder(writer, VectorClock(run, history, writer, file.entries()))


def _wall_micros() -> int:
    return time.time_ns() // 1000


def _seal_dead(namesakes: list[Path], run: str, process: str, direct: bool, limit: int) -> None:
    """Until the seal, a shipper would take a successor's lock for a sign that the dead one lives."""
    for path in namesakes:
        earlier = spool_file.continuable(path, process, direct)
        if earlier and (lock := WriterLock.acquire(path, show_alive=False)):
            try:
                file = spool_file.SpoolFile(path, lock, limit)
            except FileNotFoundError:  # It is archived, so it has ended.
                lock.close()
                continue
            except OSError:
                lock.close()
                raise
            writer = Writer(file, file.roll_back(), file.last_seen)
            if file.length == 0 or writer.state.ended:
                file.close()
            else:
                _recorder(run, earlier[1], direct, file, writer).close(dead_by=_wall_micros())


def _claim_history(index: NameIndex, namesakes: list[Path], process: str, direct: bool) -> tuple[Path, int, WriterLock]:
    earlier = (spool_file.continuable(path, process, direct) for path in namesakes)
    for _, history in sorted(filter(None, earlier), reverse=True):
        path = index.main_file(_hash(process), history)
        if lock := WriterLock.acquire(path):
            return path, history, lock
    history = _new_id(index)
    index.add(_hash(process), history)
    path = index.main_file(_hash(process), history)
    if lock := WriterLock.acquire(path):
        return path, history, lock
    raise OSError(f"cannot lock a new history in {index.directory}")


def _new_id(index: NameIndex) -> int:
    """Stores keep together the histories whose ids differ only in the random bits."""
    group = _hash(f"{spool_file.boot()}{ascii(index.directory)}") + index.count() // _GROUP_HISTORIES
    return (group << _RANDOM_ID_BITS | secrets.randbits(_RANDOM_ID_BITS)) % (1 << 8 * encoding.ID_BYTES)


def _run_directory(root: Path, run: str) -> Path:
    directory = root.resolve() / f"{_hash(run):016x}.run"
    name = directory / "name"
    if not name.exists():
        for missing in [*reversed(directory.parents), directory]:
            missing.mkdir(0o700, exist_ok=True)
        spool_file.sync_directory(directory.parent)
        spool_file.write_durably(name, run.encode())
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
            spool_file.sync_directory(directory)
    except OSError as error:
        logging.getLogger("cutwatch").warning("cannot note that a probe came too late: %s", error)
    # A shipper removes the mark before it looks for the trace, so one sees what the other did.
    finished = mark.exists()
    if finished:
        logging.getLogger("cutwatch").warning("run %s has finished, so nothing is recorded", run)
    return finished


def _limit_from_environment() -> int:
    text = os.environ.get("CUTWATCH_SPOOL_LIMIT")
    if not text:
        return _DEFAULT_LIMIT
    size = re.fullmatch(r"([0-9]+)(?: ?([kmg])(?:i?b)?)?", text.lower())
    if not size:
        raise ValueError(f'CUTWATCH_SPOOL_LIMIT is a size such as 65536, 64M or 2G, not "{text}"')
    return int(size[1]) << 10 * " kmg".index(size[2] or " ")


def _checked_name(what: str, name: str) -> str:
    normal = unicodedata.normalize("NFC", name)
    if not normal or encoding.storable(normal) != normal:
        raise ValueError(f"a {what}'s name must be 1 to {encoding.MAX_TEXT_BYTES} bytes of valid Unicode")
    return normal


def _hash(name: str) -> int:
    return encoding.hash64(0, name.encode())
