package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;

/**
 * What to assume of the signals that no propagator is called for: responses, a stream's messages,
 * and under the agent Kafka records that are not read through a batch's iterator.
 */
public enum UnseenSignals {
  /** Once one may come, everything that the process does follows a doubt. */
  DOUBTED,

  /** Those that can order two flags are stamped in another way, as by the gRPC or HTTP adapter. */
  STAMPED;

  /** What to do once such a signal may come. */
  Runnable expectation(Probe probe) {
    return this == DOUBTED ? probe::acceptLostFromNowOn : () -> {};
  }
}
