package io.cutwatch.http.internal;

import io.cutwatch.probe.Probe;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * The stamps of a response that is being sent. A body has no room for any, so those after the
 * headers' own go on the board, as a series whose first id a header gives. Thread-safe.
 */
public final class Outgoing {
  /** Has the series' first id in hex, or {@link #COVERED}. */
  public static final String BODY_HEADER = "cutwatch-body";

  public static final String COVERED = "covered";

  private final Probe probe;
  private final long firstId = ThreadLocalRandom.current().nextLong();
  private long posted;
  private byte[] latest = {};

  public Outgoing(Probe probe) {
    this.probe = probe;
  }

  /** Unless this stamp is the last, {@link #post} must come before each later piece leaves. */
  public void stampHeaders(BiConsumer<String, String> headers, boolean isLast) {
    post(!isLast);
    headers.accept(Probe.STAMP_HEADER, probe.stampText());
    headers.accept(BODY_HEADER, isLast ? COVERED : Long.toHexString(firstId));
  }

  public void post() {
    post(false);
  }

  private synchronized void post(boolean beginsSeries) {
    byte[] stamp = beginsSeries || posted > 0 ? probe.stamp() : latest;
    if (!Arrays.equals(stamp, latest)) {
      probe.board().put(firstId + posted++, stamp);
      latest = stamp;
    }
  }
}
