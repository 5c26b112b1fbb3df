package io.cutwatch.grpc;

import io.grpc.Metadata;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of a stream's steps: its requests, and then its half-close. What gRPC holds back for a
 * connection, or replays, has no envelopes, so these go in each attempt's headers. Thread-safe.
 *
 * <pre>
 * for each run of steps with one stamp: steps up to its end (8 bytes) | length (2) | stamp
 * </pre>
 */
final class SentStamps {
  private static final Metadata.Key<byte[]> KEY = Headers.binaryKey("cutwatch-replay");
  private static final int RUN_BYTES = Long.BYTES + Short.BYTES;

  /** Headers have a limit, which the application shares. Steps beyond this have no stamp. */
  private static final int MOST_BYTES = 1024;

  private final NavigableMap<Long, byte[]> byEndOfRun = new TreeMap<>();
  private long steps;
  private int bytes;
  private boolean full;

  synchronized void add(byte[] stamp) {
    long step = steps++;
    if (Arrays.equals(stamp, byEndOfRun.get(step))) {
      byEndOfRun.remove(step);
      byEndOfRun.put(steps, stamp);
    } else if (!full && bytes + RUN_BYTES + stamp.length <= MOST_BYTES) {
      bytes += RUN_BYTES + stamp.length;
      byEndOfRun.put(steps, stamp);
    } else {
      full = true;
    }
  }

  synchronized byte @Nullable [] of(long step) {
    Map.Entry<Long, byte[]> run = byEndOfRun.higherEntry(step);
    return run == null ? null : run.getValue();
  }

  synchronized void putIn(Metadata headers) {
    headers.discardAll(KEY);
    ByteBuffer runs = ByteBuffer.allocate(Math.min(bytes, Headers.roomFor(KEY, headers)));
    for (Map.Entry<Long, byte[]> run : byEndOfRun.entrySet()) {
      byte[] stamp = run.getValue();
      if (runs.remaining() < RUN_BYTES + stamp.length) {
        break;
      }
      runs.putLong(run.getKey()).putShort((short) stamp.length).put(stamp);
    }
    if (runs.position() > 0) {
      headers.put(KEY, Arrays.copyOf(runs.array(), runs.position()));
    }
  }

  /** Reads as far as the header is whole. */
  static SentStamps takeFrom(Metadata headers) {
    byte[] header = Headers.take(headers, KEY);
    SentStamps sent = new SentStamps();
    ByteBuffer runs = ByteBuffer.wrap(header == null ? new byte[0] : header);
    while (runs.remaining() >= RUN_BYTES) {
      long end = runs.getLong();
      byte[] stamp = new byte[Short.toUnsignedInt(runs.getShort())];
      if (stamp.length > runs.remaining()) {
        break;
      }
      runs.get(stamp);
      sent.byEndOfRun.put(end, stamp);
    }
    return sent;
  }
}
