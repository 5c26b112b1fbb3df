package io.cutwatch.http.internal;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts the stamps of a request or response as its parts arrive. Thread-safe. */
public final class Incoming {
  /** Names the server that a request was stamped for, if its client may repeat that stamp. */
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

  private Incoming(Probe probe, @Nullable String stamp, @Nullable String body, boolean isCovered) {
    this.probe = probe;
    isStamped = stamp != null;
    probe.acceptText(
        stamp != null && isMarked(stamp)
            ? stamp.substring(0, stamp.length() - Probe.PARTIAL_MARK.length())
            : stamp);
    if (isCovered) {
      firstId = null;
    } else {
      String series = body == null ? "" : body.split(";", 2)[0];
      boolean hasSeries = series.matches("\\p{XDigit}{1,16}");
      firstId = hasSeries ? Long.parseUnsignedLong(series, 16) : Outgoing.NO_SERIES;
    }
  }

  /** Accepts the stamp in the headers. Its mark decides, since a proxy may have copied the rest. */
  public static Incoming response(Probe probe, Function<String, @Nullable String> headers) {
    String stamp = headers.apply(Probe.STAMP_HEADER);
    String body = headers.apply(Outgoing.BODY_HEADER);
    String length = headers.apply("Content-Length");
    boolean meetsCondition =
        stamp != null
            && body != null
            && length != null
            && body.endsWith(Outgoing.condition(length, stamp));
    return new Incoming(probe, stamp, body, !isMarked(stamp) || meetsCondition);
  }

  /**
   * Accepts the stamp in the headers. A client repeats it after a redirect or a challenge, without
   * what that has told it, and nothing tells such a request from the first.
   */
  public static Incoming request(Probe probe, Function<String, @Nullable String> headers) {
    if (headers.apply(TARGET_HEADER) != null) {
      probe.acceptLost();
    }
    String stamp = headers.apply(Probe.STAMP_HEADER);
    String body = headers.apply(Outgoing.BODY_HEADER);
    // OpenTelemetry may have replaced the stamp, and its mark knows nothing of the body.
    return new Incoming(
        probe, stamp, body, body == null ? !isMarked(stamp) : body.equals(Outgoing.COVERED));
  }

  private static boolean isMarked(@Nullable String stamp) {
    return stamp != null && stamp.endsWith(Probe.PARTIAL_MARK);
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

  /** Runs a call in which the server may wait for the rest of this request, and discard it. */
  public void drain(Write call) throws IOException {
    try {
      answer(call);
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
