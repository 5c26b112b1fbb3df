package io.cutwatch.http;

import io.cutwatch.probe.Probe;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse.BodySubscriber;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of a response whose headers waited for its body. The usual header has the later one,
 * which is all that a client in another library needs. A second header lets this adapter's client
 * put that off until the body's first bytes.
 *
 * <pre>
 * the stamp of sendResponseHeaders ; a hash of the later stamp ; whole or unfinished
 * </pre>
 */
record BodyStamp(String ofHeaders, String ofBody, boolean coversWholeBody) {
  static final String HEADER = "cutwatch-headers-stamp";
  private static final String WHOLE = "whole";

  void putIn(BiConsumer<String, String> headers) {
    headers.accept(Probe.STAMP_HEADER, ofBody);
    headers.accept(
        HEADER, String.join(";", ofHeaders, hash(ofBody), coversWholeBody ? WHOLE : "unfinished"));
  }

  /** Null if there is none, or a proxy has copied another's beside a stamp of its own. */
  static @Nullable BodyStamp in(HttpHeaders headers) {
    String ofBody = headers.firstValue(Probe.STAMP_HEADER).orElse("");
    String[] fields = headers.firstValue(HEADER).orElse("").split(";", -1);
    return fields.length == 3 && fields[1].equals(hash(ofBody))
        ? new BodyStamp(fields[0], ofBody, fields[2].equals(WHOLE))
        : null;
  }

  private static String hash(String stamp) {
    return Integer.toHexString(stamp.hashCode());
  }

  <T> BodySubscriber<T> acceptingBefore(BodySubscriber<T> body, Probe probe) {
    var accepted = new AtomicBoolean();
    Runnable accept =
        () -> {
          if (!accepted.getAndSet(true)) {
            probe.acceptText(ofBody);
            if (!coversWholeBody) {
              probe.acceptText(null);
            }
          }
        };
    return new AcceptingSubscriber<>(body, accept);
  }
}
