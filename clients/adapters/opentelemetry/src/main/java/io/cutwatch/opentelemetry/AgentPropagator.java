package io.cutwatch.opentelemetry;

import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The propagator inside the Java agent. It lives in the agent's class loader, so the application's
 * probe reaches it as JDK types. Public only for {@link AgentStamps}.
 */
public final class AgentPropagator implements TextMapPropagator {
  private static final AgentPropagator INSTANCE = new AgentPropagator();

  /** What arrived before the probe was attached. */
  private final AtomicLong unstamped = new AtomicLong();

  private final AtomicBoolean stamped = new AtomicBoolean();
  private final AtomicBoolean expectsUnseen = new AtomicBoolean();

  private final Propagation early =
      new Propagation(() -> null, this::arrivedEarly, () -> expectsUnseen.set(true));
  private volatile Propagation current = early;
  private volatile Runnable catchUp = () -> {};
  private volatile boolean inUse;

  private AgentPropagator() {}

  static AgentPropagator use() {
    INSTANCE.inUse = true;
    return INSTANCE;
  }

  /** Returns whether the agent propagates with this class. */
  public static boolean attach(
      Supplier<@Nullable String> stamp,
      Consumer<@Nullable String> accept,
      Runnable acceptLost,
      Runnable expectUnseen) {
    Propagation attached = new Propagation(stamp, accept, expectUnseen);
    INSTANCE.catchUp = () -> INSTANCE.handOver(attached, acceptLost);
    INSTANCE.current = attached;
    INSTANCE.catchUp.run();
    return INSTANCE.inUse;
  }

  private void arrivedEarly(@Nullable String stamp) {
    if (stamp == null) {
      unstamped.incrementAndGet();
    } else {
      stamped.set(true);
    }
  }

  private synchronized void handOver(Propagation to, Runnable acceptLost) {
    for (long count = unstamped.getAndSet(0); count > 0; count--) {
      to.accept().accept(null);
    }
    if (stamped.getAndSet(false)) {
      acceptLost.run();
    }
    if (expectsUnseen.getAndSet(false)) {
      to.expectUnseen().run();
    }
  }

  @Override
  public Collection<String> fields() {
    return Propagation.FIELDS;
  }

  @Override
  public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
    propagate(with -> with.inject(context, carrier, setter));
  }

  @Override
  public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
    propagate(with -> with.extract(context, carrier, getter));
    return context;
  }

  private void propagate(Consumer<Propagation> step) {
    Propagation with = current;
    step.accept(with);
    if (with.equals(early)) {
      catchUp.run(); // The probe may have been attached meanwhile.
    }
  }
}
