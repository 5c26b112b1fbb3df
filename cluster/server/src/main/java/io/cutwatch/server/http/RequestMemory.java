package io.cutwatch.server.http;

import io.cutwatch.ledger.DetectionExtent;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Grants requests their heap before they use it. One that finds no room waits a moment, and is then
 * refused. Large requests leave a quarter to small ones and to streams. Thread-safe.
 */
public final class RequestMemory {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final long SMALL_BYTES = 1 << 20;

  /**
   * The detection's block, its copy, and 12 bytes for an entry of a clock, which is stored in 3 to
   * 6.
   */
  private static final int HEAP_PER_STORED_BYTE = 5;

  private static final int HEAP_PER_DETECTION = 1 << 10;

  private final long allBytes;
  private final Duration patience;
  private final @Nullable RequestMemory whole;
  private long grantedBytes;

  /** The pool has a quarter of this JVM's heap. */
  public RequestMemory() {
    this(Runtime.getRuntime().maxMemory() / 4, PATIENCE);
  }

  RequestMemory(long allBytes, Duration patience) {
    this(allBytes, patience, null);
  }

  private RequestMemory(long allBytes, Duration patience, @Nullable RequestMemory whole) {
    this.allBytes = allBytes;
    this.patience = patience;
    this.whole = whole;
  }

  /** Draws on this pool, but only so far that viewers who stop reading leave room for others. */
  public RequestMemory partForViewers() {
    return new RequestMemory(allBytes * 3 / 8, patience, this);
  }

  /** What a page of a run's detections may need, before it is read. */
  static long ofPage(DetectionExtent run, long after, int limit) {
    return HEAP_PER_STORED_BYTE * run.pageBytes(after, limit)
        + HEAP_PER_DETECTION * run.pageSize(after, limit);
  }

  /** What a page needs while it is written, with one detection decoded at a time. */
  static long ofPage(List<RecordedDetection> page) {
    var sizes = page.stream().mapToLong(found -> found.bytes().length).summaryStatistics();
    return sizes.getSum() + HEAP_PER_STORED_BYTE * Math.max(0, sizes.getMax());
  }

  /** No request is counted as more than half of all, so each can be served. */
  Grant grant(long bytes) {
    return grant(bytes, bytes > SMALL_BYTES);
  }

  Grant grantToStream(long bytes) {
    return grant(bytes, false);
  }

  private Grant grant(long wanted, boolean large) {
    Grant grant = take(wanted, large ? allBytes - allBytes / 4 : allBytes);
    try {
      grant.ofWhole = whole == null ? null : whole.grant(wanted, large);
    } catch (RuntimeException e) {
      grant.close();
      throw e;
    }
    return grant;
  }

  private synchronized Grant take(long wanted, long ceiling) {
    long bytes = Math.min(wanted, allBytes / 2);
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    try {
      while (bytes > 0 && grantedBytes + bytes > ceiling) {
        long leftNanos = deadlineNanos - System.nanoTime();
        if (leftNanos <= 0) {
          throw new UnavailableException(
              "the request needs %d KiB, and others hold %d of the %d KiB for requests; ask again"
                  .formatted(bytes >> 10, grantedBytes >> 10, allBytes >> 10));
        }
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      }
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
    grantedBytes += bytes;
    return new Grant(bytes);
  }

  private synchronized void giveBack(long bytes) {
    grantedBytes -= bytes;
    notifyAll();
  }

  /** For one thread. */
  final class Grant implements AutoCloseable {
    private long bytes;
    private @Nullable Grant ofWhole;

    private Grant(long bytes) {
      this.bytes = bytes;
    }

    void shrinkTo(long needed) {
      if (ofWhole != null) {
        ofWhole.shrinkTo(needed);
      }
      if (needed < bytes) {
        giveBack(bytes - needed);
        bytes = needed;
      }
    }

    @Override
    public void close() {
      shrinkTo(0);
    }
  }
}
