package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import java.util.function.Supplier;

/**
 * What to assume of the signals that no propagator is called for: responses, a request's body, a
 * stream's messages, the commit of a published message, and Kafka records that are not read through
 * a batch's iterator.
 */
public enum UnseenSignals {
  /** Once one may come, everything that the process does follows a doubt. */
  DOUBTED,

  /** Those that can order two flags are stamped in another way, as by the gRPC or HTTP adapter. */
  STAMPED;

  /** The mark tells the receiver that more than the stamp may reach it, such as a commit. */
  Supplier<String> stamps(Probe probe) {
    return this == DOUBTED ? () -> probe.stampText() + Probe.PARTIAL_MARK : probe::stampText;
  }

  /** What to do once such a signal may come. */
  Runnable expectation(Probe probe) {
    return this == DOUBTED ? probe::acceptLostFromNowOn : () -> {};
  }
}
