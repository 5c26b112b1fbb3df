package io.cutwatch.probe.spool;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.DirectStamp;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.internal.WriterState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The real probe on a spool that is only memory, and only long enough for a few records, so that a
 * test can have millions. At random, its calls take the lock or race. It has heard from two peers.
 */
final class SmallSpool {
  static final long PEER = 0xb;
  static final long OTHER_PEER = 0xc;

  private static final String RUN = "races";
  private static final long ID = 0xa;
  private static final long KEY = Hash.of(2, RUN);
  private static final int BYTES = 4096 + 256;

  /** The bits of a stamp's first word that hold a small time. */
  private static final int TIME_SHIFT = 49;

  private static final int TIME_MASK = 0xfff;
  private static final SpoolEntry ENTRY = new SpoolEntry(RUN, ID, scratchFile());
  private static final WriterLock TURN = turn();
  private static final int SPOOLS_IN_BATCH = 256;

  private static ByteBuffer unused = ByteBuffer.allocate(0);

  final SpoolFile file = new SpoolFile(zeroedMemory());
  final RecordingProbe probe;

  SmallSpool() {
    this(ThreadLocalRandom.current().nextBoolean());
  }

  SmallSpool(boolean racing) {
    SpoolSink sink = new SpoolSink(ENTRY, file, TURN, Long.MAX_VALUE);
    probe =
        RecordingProbe.create(RUN, StampKind.DIRECT, ID, sink, new WriterState(), WallClock.SYSTEM);
    probe.open("a", "h", null, 0);
    probe.accept(stamp(PEER, 0));
    probe.accept(stamp(OTHER_PEER, 0));
    if (racing) {
      probe.startRacing();
    }
  }

  static byte[] stamp(long sender, long time) {
    ByteBuffer stamp = ByteBuffer.allocate(2 * Long.BYTES);
    DirectStamp.put(stamp, KEY, sender, 2 * time);
    return stamp.array();
  }

  /** The time that a new stamp shows, or -1 if its check is not the one for that time. */
  int shownTime() {
    ByteBuffer stamp = ByteBuffer.wrap(probe.stamp()).order(ByteOrder.LITTLE_ENDIAN);
    int time = (int) (stamp.getLong(0) >>> TIME_SHIFT) & TIME_MASK;
    return stamp.equals(ByteBuffer.wrap(stamp(ID, time))) ? time : -1;
  }

  /** The time that the published records add up to, or -1 if they are not whole. */
  int recordedTime() {
    HistoryDecoder history = decodeUpTo(file.length());
    return history.offset() == 0 ? -1 : (int) history.time();
  }

  /** The time that a sealer would find now: -1 if it is not the records', -2 if it was changing. */
  int savedTime() {
    long commit = file.commitWord();
    WriterState state = file.state();
    HistoryDecoder history = decodeUpTo(commit >>> 1);
    if (file.latestCommitWord() != commit) {
      return -2;
    }
    boolean agree =
        state.time() == history.time()
            && state.position() == history.position()
            && state.wall() == history.wall();
    return agree ? (int) state.time() : -1;
  }

  /** Returns an unused decoder if the bytes are not whole records. */
  private HistoryDecoder decodeUpTo(long length) {
    byte[] bytes = new byte[(int) length];
    file.get(file.addressOf(0), bytes, 0, bytes.length);
    HistoryDecoder history = new HistoryDecoder();
    history.feed(bytes, 0, bytes.length);
    while (history.offset() < length) {
      if (history.next() == HistoryDecoder.INCOMPLETE) {
        return new HistoryDecoder();
      }
    }
    return history;
  }

  /** Slices, since allocating direct memory for each test would take most of the time. */
  private static synchronized MappedByteBuffer zeroedMemory() {
    if (!unused.hasRemaining()) {
      unused = ByteBuffer.allocateDirect(SPOOLS_IN_BATCH * BYTES);
    }
    ByteBuffer slice = unused.slice(unused.position(), BYTES);
    unused.position(unused.position() + BYTES);
    return (MappedByteBuffer) slice;
  }

  private static Path scratchFile() {
    try {
      Path file = Files.createTempFile("cutwatch-races", SpoolEntry.SUFFIX);
      file.toFile().deleteOnExit();
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static WriterLock turn() {
    try {
      ENTRY.lockFile().toFile().deleteOnExit();
      return new WriterLock(ENTRY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
