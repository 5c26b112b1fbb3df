#!/usr/bin/env python3
"""Puts several versions of the probe into each process of the standard load, which uses them in turns.

usage: turns.py SCALE WARM_UP_SECONDS SECONDS NAME=PROBE_SOURCE_DIRECTORY ...

A process draws another version every 12 ticks, and times each tick. This prints each version's
difference from the first, in cores at scale 1. Noise falls on all versions alike, so 40 s tell
them apart to about 0.01 core. Compiling is left out. Build with ./cutwatch first.
"""

import array
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from race import FLAGS, HERE, LIBRARIES, LOAD, PROBE, Worker, answers, ask, tell

SERVICE = HERE.parents[1] / "load/src/main/java/io/cutwatch/load/tidewater"
TICKS_IN_TURN = 12
COLUMNS = 5  # The version; nanoseconds; messages, socket writes and flag changes.

# A part between << and >> is repeated for each version, whose number replaces #.
INSTRUMENTS = """package io.cutwatch.load.tidewater;
import java.nio.*;
import java.nio.file.*;
public final class Instruments {
  final Tally tally;
  final java.util.Random random = new java.util.Random();
  final ByteBuffer log = ByteBuffer.allocate(0x100000).order(ByteOrder.nativeOrder());
  final Counter[] counters = {Counter.DELIVERED, Counter.SOCKET_WRITES, Counter.FLAG_CHANGES};
  final long[] counted = new long[3];
  int version, ticks;
  <<final v#.Probe p#;>>
  Instruments(String name, Tally tally) {
    this.tally = tally;
    <<p# = v#.Probe.builder(name).spool(Path.of(System.getenv("WORK"), "spool#")).open();>>
  }
  void endTick(long nanos, boolean counts) {
    counts &= ticks % TICKS_IN_TURN > 0;
    if (counts) log.putInt(version).putInt((int) nanos);
    for (int i = 0; i < 3; i++) {
      if (counts) log.putInt((int) (tally.counts[counters[i].ordinal()] - counted[i]));
      counted[i] = tally.counts[counters[i].ordinal()];
    }
    if (++ticks % TICKS_IN_TURN == 0) version = random.nextInt(0 <<+ 1>>);
  }
  public void close() throws java.io.IOException {
    Path file = Path.of(System.getenv("WORK"), ProcessHandle.current().pid() + ".log");
    Files.write(file, java.util.Arrays.copyOf(log.array(), log.position()));
  }
  public void setInUse(boolean wanted) {}
  public int maxStampBytes() { return 16; }
  Signal signal(String name) { return new Signal(name); }
  public KeyedSignal keyedSignal(String name) { return new KeyedSignal(name); }
  Stamps stampsForOneConnection() { return new Stamps(); }
  final class Signal {
    <<final v#.Flag f#; boolean value#;>>
    boolean value;
    Signal(String name) { <<f# = p#.flag(name);>> }
    boolean get() { return value; }
    void set(boolean wanted) {
      if (wanted == value) return;
      value = wanted;
      tally.add(Counter.FLAG_CHANGES, 1);
      switch (version) { <<case # -> f#.set(value# = !value#);>> }
    }
  }
  public final class KeyedSignal {
    <<final v#.KeyedFlag f#;>>
    final byte[] raisedBy = new byte[0x40000];
    KeyedSignal(String name) { <<f# = p#.keyedFlag(name);>> }
    public void change(long key, boolean value) {
      tally.add(Counter.FLAG_CHANGES, 1);
      int at = (int) key & raisedBy.length - 1;
      if (value) raisedBy[at] = (byte) version;
      switch (raisedBy[at]) { <<case # -> f#.set(key, value);>> }
    }
  }
  final class Stamps {
    <<final v#.Channel c# = p#.channel();>>
    void stamp(ByteBuffer into) { switch (version) { <<case # -> c#.stamp(into);>> } }
    void accept(ByteBuffer from) { switch (version) { <<case # -> c#.accept(from);>> } }
  }
}""".replace(
    "TICKS_IN_TURN", str(TICKS_IN_TURN)
)


def patched(path: Path, changes: dict[str, str]) -> str:
    text = path.read_text()
    for old, new in changes.items():
        if old not in text:
            sys.exit(f"{path} no longer has: {old}")
        text = text.replace(old, new)
    return text


def build(work: Path, versions: list[Path]) -> None:
    """Each version gets a package of its own. All of a process's probes have one id, so that tables keep their size."""
    first, *parts = INSTRUMENTS.split("<<")
    repeated = (part.split(">>") for part in parts)
    sources = {
        "Instruments.java": first
        + "".join("".join(each.replace("#", str(v)) for v in range(len(versions))) + rest for each, rest in repeated),
        "Tally.java": patched(SERVICE / "Tally.java", {"private final long[] counts": "final long[] counts"}),
        "Member.java": patched(
            SERVICE / "Member.java",
            {
                "probed ? Probe.open(topology.name(self)) : null": "topology.name(self)",
                "network.receive(": "long start = System.nanoTime(); network.receive(",
                "seat.tally().publish();": "seat.instruments().endTick(System.nanoTime() - start,"
                " nowMicros > seat.workload().warmUpMillis() * 1000); seat.tally().publish();",
            },
        ),
    }
    for number, root in enumerate(versions):
        for path in (root / "io/cutwatch/probe").rglob("*.java"):
            same_id = {"(group << RANDOM_ID_BITS | random)": "Hash.of(0, process)"}
            text = patched(path, same_id if path.name == "ProbeOpener.java" else {})
            text = text.replace("import org.jspecify.annotations.Nullable;", "").replace("@Nullable", "")
            sources[f"v{number}/{path.name}"] = text.replace("io.cutwatch.probe", f"v{number}")
    for name, text in sources.items():
        (work / name).parent.mkdir(exist_ok=True)
        (work / name).write_text(text)
    subprocess.run(["javac", "-nowarn", "-cp", f"{LIBRARIES}/*", "-d", "classes", *sources], cwd=work, check=True)


def play(work: Path, versions: int, scale: float, warm_up: int, seconds: int) -> None:
    times = f"60000 {warm_up * 1000} {seconds * 1000}"
    workload = f"{scale} {1.5e6 * scale} 1 STANDARD STANDARD {times} 10 {round(14 * scale)} SOCKETS false".split()
    command = ["java", *FLAGS, "-cp", f"{work}/classes:{LOAD}", "io.cutwatch.load.worker.Worker", *workload]
    settings = dict(os.environ, CUTWATCH_RUN="turns", WORK=str(work))
    workers: list[Worker] = []
    drains: list[Worker] = []
    try:
        for process in range(round(600 * scale)):
            workers.append(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=settings)
            )
            tell(workers[-1], f"listen 127.0.0.1 true {process}")
        ask(workers, "connect " + " ".join(f"{at} 127.0.0.1 {port}" for at, port in enumerate(answers(workers))))
        for number in range(versions):
            drain = ["java", "-cp", str(PROBE), str(HERE / "Drain.java"), f"{work}/spool{number}", "turns"]
            drains.append(subprocess.Popen(drain, text=True))
        ask(workers, f"begin {int((time.time() + 1) * 1e6)}")
        time.sleep(1 + warm_up + seconds)
        ask(workers, "stop")
    finally:
        for child in workers + drains:
            child.kill()
            child.wait()


def nanos_by_version(log: Path, versions: int) -> list[float]:
    """What a process's ticks would have taken beyond the mean, had all used one version."""
    numbers = array.array("i", log.read_bytes())
    used, nanos, *work_done = (numbers[column::COLUMNS] for column in range(COLUMNS))
    longest = sorted(nanos)[len(nanos) * 97 // 100]  # The rest were mostly descheduled.
    rest = [float(min(taken, longest)) for taken in nanos]
    for counts in 2 * [counts for counts in work_done if min(counts) < max(counts)]:
        slope, base = statistics.linear_regression(counts, rest)
        rest = [taken - base - slope * count for taken, count in zip(rest, counts)]
    return [
        len(rest) * statistics.fmean(taken for taken, number in zip(rest, used) if number == version)
        for version in range(versions)
    ]


def main() -> None:
    if len(sys.argv) < 6:
        sys.exit(__doc__)
    scale, warm_up, seconds = float(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    versions = dict(argument.split("=", 1) for argument in sys.argv[4:])
    with tempfile.TemporaryDirectory() as directory:
        work = Path(directory)
        build(work, [Path(source) for source in versions.values()])
        play(work, len(versions), scale, warm_up, seconds)
        nanos = [sum(each) for each in zip(*(nanos_by_version(log, len(versions)) for log in work.glob("*.log")))]
    timed_nanos = 1e9 * seconds * (TICKS_IN_TURN - 1) / TICKS_IN_TURN
    print(" | ".join(f"{name} {(own - nanos[0]) / timed_nanos / scale:+.3f}" for name, own in zip(versions, nanos)))


if __name__ == "__main__":
    main()
