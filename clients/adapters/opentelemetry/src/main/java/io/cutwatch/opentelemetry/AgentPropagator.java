package io.cutwatch.opentelemetry;

import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The propagator inside the Java agent. It lives in the agent's class loader, so the application's
 * probe reaches it as JDK types. Public only for {@link AgentStamps}.
 */
public final class AgentPropagator implements TextMapPropagator {
  private static final AgentPropagator INSTANCE = new AgentPropagator();

  private record Attached(Supplier<String> stamp, Consumer<@Nullable String> accept) {}

  private volatile boolean inUse;
  private volatile @Nullable Attached attached;
  private long arrivedEarly;

  private AgentPropagator() {}

  static AgentPropagator use() {
    INSTANCE.inUse = true;
    return INSTANCE;
  }

  /** Returns whether the agent propagates with this class. */
  public static boolean attach(Supplier<String> stamp, Consumer<@Nullable String> accept) {
    synchronized (INSTANCE) {
      INSTANCE.attached = new Attached(stamp, accept);
      for (; INSTANCE.arrivedEarly > 0; INSTANCE.arrivedEarly--) {
        accept.accept(null);
      }
    }
    return INSTANCE.inUse;
  }

  @Override
  public Collection<String> fields() {
    return List.of(StampField.NAME);
  }

  @Override
  public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
    Attached probe = attached;
    if (probe != null) {
      setter.set(carrier, StampField.NAME, probe.stamp().get());
      if (Responses.mayFollow(context)) {
        probe.accept().accept(null);
      }
    }
  }

  @Override
  public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
    Attached probe = attached != null ? attached : attachedOrCount();
    if (probe != null) {
      StampField.read(carrier, getter, probe.accept());
    }
    return context;
  }

  /** A message that arrives before the probe is attached counts as unstamped. */
  private synchronized @Nullable Attached attachedOrCount() {
    if (attached == null) {
      arrivedEarly++;
    }
    return attached;
  }
}
