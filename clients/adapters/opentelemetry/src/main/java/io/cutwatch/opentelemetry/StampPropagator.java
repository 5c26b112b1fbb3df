package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import java.util.Collection;
import java.util.Iterator;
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
 * alarms.
 */
public final class StampPropagator implements TextMapPropagator {
  private final Probe probe;

  public StampPropagator(Probe probe) {
    this.probe = probe;
  }

  @Override
  public Collection<String> fields() {
    return List.of(Probe.STAMP_HEADER);
  }

  @Override
  public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
    if (probe.isEnabled()) {
      setter.set(carrier, Probe.STAMP_HEADER, probe.stampText());
    }
  }

  /** Leaves the context as it is: a probe knows its process's past, on whichever thread. */
  @Override
  public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
    // Some setters append to a carrier that is used again, so the first stamp may be an old one.
    Iterator<String> stamps = getter.getAll(carrier, Probe.STAMP_HEADER);
    if (!stamps.hasNext()) {
      probe.acceptText(null);
    }
    stamps.forEachRemaining(probe::acceptText);
    return context;
  }

  @Override
  public String toString() {
    return "StampPropagator";
  }
}
