package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries a stamp wherever OpenTelemetry carries its context, whether or not the trace is sampled.
 *
 * <pre>{@code
 * TextMapPropagator.composite(W3CTraceContextPropagator.getInstance(), new StampPropagator(probe))
 * }</pre>
 *
 * <p>OpenTelemetry propagates with requests and published messages, but <b>never with
 * responses</b>. Where a response orders two states, use the HTTP or gRPC adapter, or expect false
 * alarms. Each request counts as a response with no stamp, so that a detection shows this.
 */
public final class StampPropagator implements TextMapPropagator {
  private final Probe probe;

  /**
   * @throws IllegalStateException under the Java agent, unless {@link AgentStamps} is attached
   */
  public StampPropagator(Probe probe) {
    if (probe.isEnabled() && AgentStamps.isAgentRunning() && !AgentStamps.isAttached()) {
      throw new IllegalStateException("the agent ignores this propagator: " + AgentStamps.SET_UP);
    }
    this.probe = probe;
  }

  @Override
  public Collection<String> fields() {
    return List.of(StampField.NAME);
  }

  @Override
  public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
    if (probe.isEnabled()) {
      setter.set(carrier, StampField.NAME, probe.stampText());
      if (Responses.mayFollow(context)) {
        probe.acceptText(null);
      }
    }
  }

  /** Leaves the context as it is: a probe knows its process's past, on whichever thread. */
  @Override
  public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
    StampField.read(carrier, getter, probe::acceptText);
    return context;
  }

  @Override
  public String toString() {
    return "StampPropagator";
  }
}
