package io.cutwatch.http.internal;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts the stamps of a request or response as its parts arrive. Thread-safe. */
public final class Incoming {
  /** Names the server that a request was stamped for, if its client may follow a redirect. */
  public static final String TARGET_HEADER = "cutwatch-target";

  private final Probe probe;
  private final boolean isStamped;
  private final @Nullable Long firstId;
  private long accepted;

  public interface Read<T> {
    T run() throws IOException;
  }

  public interface Write {
    void run() throws IOException;
  }

  /** Accepts the stamp in the headers. */
  public Incoming(Probe probe, Function<String, @Nullable String> headers) {
    this.probe = probe;
    String stamp = headers.apply(Probe.STAMP_HEADER);
    String body = headers.apply(Outgoing.BODY_HEADER);
    isStamped = stamp != null;
    if (stamp != null && stamp.endsWith(Probe.PARTIAL_MARK)) {
      probe.acceptText(stamp.substring(0, stamp.length() - Probe.PARTIAL_MARK.length()));
      boolean hasSeries = body != null && body.matches("\\p{XDigit}{1,16}");
      firstId = hasSeries ? Long.parseUnsignedLong(body, 16) : Outgoing.NO_SERIES;
    } else {
      probe.acceptText(stamp);
      firstId = null;
    }
  }

  /** A client repeats a request's stamp after a redirect, without what that has told it. */
  public static Incoming request(
      Probe probe, Function<String, @Nullable String> headers, @Nullable String authority) {
    String target = headers.apply(TARGET_HEADER);
    if (target != null
        && !withoutPort80Or443(target).equalsIgnoreCase(withoutPort80Or443(authority))) {
      probe.acceptLost();
    }
    return new Incoming(probe, headers);
  }

  private static String withoutPort80Or443(@Nullable String authority) {
    return String.valueOf(authority).replaceFirst(":(80|443)$", "");
  }

  /** Accepts all that the sender has posted by now, or records a doubt if that cannot be had. */
  public synchronized void pieceArrived() {
    if (firstId != null) {
      StampBoard board = probe.board();
      for (byte[] stamp; (stamp = board.get(firstId + accepted)) != null; accepted++) {
        probe.accept(stamp);
      }
      if (!board.wouldStillHave(firstId + accepted, firstId + accepted - 1)) {
        probe.acceptLost();
      }
    }
  }

  /** The peer has closed the connection, or is gone. An outsider's doing so is only counted. */
  public void brokeOff() {
    if (isStamped) {
      probe.acceptLost();
    } else {
      probe.acceptText(null);
    }
  }

  public <T> T read(Read<T> read) throws IOException {
    try {
      return read.run();
    } catch (IOException e) {
      brokeOff();
      throw e;
    } finally {
      pieceArrived();
    }
  }

  /** Runs a write of the answer to this request, whose failure is a signal too. */
  public void answer(Write write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      brokeOff();
      throw e;
    }
  }
}
