package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Carries a stamp wherever OpenTelemetry carries its context, whether or not the trace is sampled.
 *
 * <pre>{@code
 * TextMapPropagator.composite(W3CTraceContextPropagator.getInstance(), new StampPropagator(probe))
 * }</pre>
 *
 * <p>OpenTelemetry propagates with requests and published messages, but <b>never with
 * responses</b>. So after its first request, whatever a process does follows a doubt: see {@link
 * UnseenSignals}.
 */
public final class StampPropagator implements TextMapPropagator {
  private final TextMapPropagator propagation;

  /**
   * @throws IllegalStateException under the Java agent, unless {@link AgentStamps} is attached
   */
  public StampPropagator(Probe probe) {
    this(probe, UnseenSignals.DOUBTED);
  }

  /** As {@link #StampPropagator(Probe)}, with a choice of what to assume of responses. */
  public StampPropagator(Probe probe, UnseenSignals unseen) {
    if (probe.isEnabled() && AgentStamps.isAgentRunning() && !AgentStamps.isAttached()) {
      throw new IllegalStateException("the agent ignores this propagator: " + AgentStamps.SET_UP);
    }
    propagation =
        probe.isEnabled()
            ? new Propagation(unseen.stamps(probe), probe::acceptText, unseen.expectation(probe))
            : TextMapPropagator.noop();
    if (probe.isEnabled() && KafkaBatches.areHeardByTheLibrary()) {
      unseen.expectation(probe).run();
    }
  }

  @Override
  public Collection<String> fields() {
    return Propagation.FIELDS;
  }

  @Override
  public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
    propagation.inject(context, carrier, setter);
  }

  @Override
  public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
    return propagation.extract(context, carrier, getter);
  }

  @Override
  public String toString() {
    return "StampPropagator";
  }
}
