package io.cutwatch.http;

import io.cutwatch.probe.Probe;
import java.net.http.HttpResponse.BodySubscriber;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A second header of a response, with the stamp of the moment when its body began to leave. The
 * client accepts it with the body's first bytes.
 */
final class BodyStamp {
  static final String HEADER = "cutwatch-body-stamp";

  /** Follows the stamp if the body went on after it. */
  private static final String UNFINISHED = ";unfinished";

  private BodyStamp() {}

  static String now(Probe probe, boolean coversWholeBody) {
    return probe.stampText() + (coversWholeBody ? "" : UNFINISHED);
  }

  static <T> BodySubscriber<T> acceptingBefore(BodySubscriber<T> body, Probe probe, String header) {
    var accepted = new AtomicBoolean();
    Runnable accept =
        () -> {
          if (!accepted.getAndSet(true)) {
            probe.acceptText(header.replace(UNFINISHED, ""));
            if (header.endsWith(UNFINISHED)) {
              probe.acceptText(null);
            }
          }
        };
    return new AcceptingSubscriber<>(body, accept);
  }
}
