package io.cutwatch.probe.internal;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.RandomAccessFile;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;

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
    keyed.mark(1);
    sender.keyedGauge("gauge").set(1, 1);
    ((DeclaredFlag) keyed).changeOfAKeyLost = true;
    sender.askForMending();
    receiver.acceptText(sender.stampText());
    initializeWhatRareCallsNeed();
  }

  /** A class whose initializer overflows the stack stays broken, for the application too. */
  private static void initializeWhatRareCallsNeed() {
    Texts.storableParts("e\u0301".repeat(HistoryFormat.MAX_TEXT_BYTES).concat(","));
    ThreadLocalRandom.current().nextInt(2);
    new TrueKeys(true).set(0, 0, "", true);
    try {
      for (Class<?> type :
          List.of(
              Sequencer.class,
              AtomicLongArray.class,
              AtomicReferenceArray.class,
              LockSupport.class,
              RandomAccessFile.class)) {
        MethodHandles.lookup().ensureInitialized(type);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private static RecordingProbe open(StampKind kind, long id) {
    RecordingProbe probe =
        RecordingProbe.create("", kind, id, new MemorySink(), new WriterState(), WallClock.SYSTEM);
    probe.open("", "", null, 0);
    return probe;
  }
}
