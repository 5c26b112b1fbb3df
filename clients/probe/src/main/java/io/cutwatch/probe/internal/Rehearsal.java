package io.cutwatch.probe.internal;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes the usual calls on two probes in memory, before a JVM's first real one opens. Otherwise the
 * application's own calls load classes and wake the compiler, and on a busy machine each of those
 * can cost it milliseconds. See journal/probe-cost.md.
 */
public final class Rehearsal {
  /** By default HotSpot compiles a method at its 256th call. */
  private static final int ROUNDS = 260;

  private static final Set<StampKind> REHEARSED = ConcurrentHashMap.newKeySet();

  private Rehearsal() {}

  public static void once(StampKind kind) {
    if (!REHEARSED.add(kind)) {
      return;
    }
    RecordingProbe sender = open(kind, 1);
    Probe receiver = open(kind, 2);
    Flag flag = sender.flag("plain");
    KeyedFlag keyed = sender.keyedFlag("keyed");
    Flag answer = receiver.flag("answer");
    ByteBuffer stamp = ByteBuffer.allocate(sender.maxStampBytes());
    for (int round = 0; round < ROUNDS; round++) {
      boolean value = round % 2 == 0;
      flag.set(value);
      keyed.set(1, value);
      keyed.set("key", value, "note");
      sender.stamp(stamp.clear());
      receiver.accept(stamp.flip());
      answer.set(value);
      sender.accept(receiver.stamp());
    }
    // With the stack nearly full, a class that fails to load would fail for good.
    sender.mend();
  }

  private static RecordingProbe open(StampKind kind, long id) {
    RecordingProbe probe =
        RecordingProbe.create("", kind, id, new MemorySink(), new WriterState(), new WallClock());
    probe.open("", "", 0);
    return probe;
  }
}
