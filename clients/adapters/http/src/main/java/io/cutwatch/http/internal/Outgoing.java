package io.cutwatch.http.internal;

import io.cutwatch.probe.Probe;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The stamps of a response that is being sent. A body has no room for any, so those after the
 * headers' own go on the board, as a series whose first id a header gives. Thread-safe.
 */
public final class Outgoing {
  /** Has the series' first id in hex and perhaps a {@link #condition}, or else {@link #COVERED}. */
  static final String BODY_HEADER = "cutwatch-body";

  /** An id that no board has. */
  static final long NO_SERIES = 0;

  static final String COVERED = "covered";

  private static final int STAMP_TAIL_LENGTH = 8;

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
    stamp(probe, headers, isLast ? COVERED : Long.toHexString(firstId), !isLast);
  }

  /**
   * For a whole body that leaves with the headers. Compression would drop its length and mark its
   * end later, and only the client can see whether that has happened.
   */
  public void stampHeadersAsLastIfLengthStays(BiConsumer<String, String> headers, int length) {
    post(true);
    String stamp = probe.stampText() + Probe.PARTIAL_MARK;
    headers.accept(Probe.STAMP_HEADER, stamp);
    headers.accept(
        BODY_HEADER, Long.toHexString(firstId) + condition(Integer.toString(length), stamp));
  }

  /** What a response must have to be covered. A proxy may copy it beside a stamp of its own. */
  static String condition(String length, String stamp) {
    return ";" + length + ";" + stamp.substring(Math.max(0, stamp.length() - STAMP_TAIL_LENGTH));
  }

  /** A request has no series, so each later piece of its body is a doubt. */
  public static void stampRequest(
      Probe probe, BiConsumer<String, String> headers, boolean isLast, boolean mayBeRepeated) {
    stamp(probe, headers, isLast ? COVERED : Long.toHexString(NO_SERIES), !isLast || mayBeRepeated);
  }

  public static boolean isOwnHeader(String name) {
    return Stream.of(Probe.STAMP_HEADER, BODY_HEADER, Incoming.TARGET_HEADER)
        .anyMatch(name::equalsIgnoreCase);
  }

  /** The mark is for a peer in another library, which may look at no other header. */
  private static void stamp(
      Probe probe, BiConsumer<String, String> headers, String body, boolean isMarked) {
    String stamp = probe.stampText();
    headers.accept(Probe.STAMP_HEADER, isMarked ? stamp + Probe.PARTIAL_MARK : stamp);
    headers.accept(BODY_HEADER, body);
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
