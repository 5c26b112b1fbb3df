package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import io.opentelemetry.sdk.trace.ReadableSpan;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts stamps in carriers and accepts them. It has the probe's calls as JDK types, since the Java
 * agent's class loader lacks the probe's classes.
 *
 * @param stamp null gives no stamp
 * @param expectUnseen is told when signals may follow for which no propagator is called
 */
record Propagation(
    Supplier<@Nullable String> stamp, Consumer<@Nullable String> accept, Runnable expectUnseen)
    implements TextMapPropagator {
  static final List<String> FIELDS = List.of(Probe.STAMP_HEADER);

  /** A program may have OpenTelemetry's context with neither its API nor its SDK. */
  private static final boolean HAS_SDK = hasSdk();

  /** Getters have this since OpenTelemetry 1.50. */
  private static final boolean HAS_GET_ALL =
      Arrays.stream(TextMapGetter.class.getMethods())
          .anyMatch(method -> method.getName().equals("getAll"));

  @Override
  public Collection<String> fields() {
    return FIELDS;
  }

  @Override
  public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
    String text = stamp.get();
    if (text != null) {
      setter.set(carrier, Probe.STAMP_HEADER, text);
    }
    if (!HAS_SDK || !isPublishing(context)) {
      expectUnseen.run();
    }
  }

  /** Leaves the context as it is: a probe knows its process's past, on whichever thread. */
  @Override
  public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
    String first = getter.get(carrier, Probe.STAMP_HEADER);
    if (first == null || !HAS_GET_ALL) {
      accept.accept(first);
    } else {
      // Some setters append to a carrier that is used again, so the first may be an old one.
      getter.getAll(carrier, Probe.STAMP_HEADER).forEachRemaining(accept);
    }
    if (first != null && mayOpenAStream(carrier, getter)) {
      expectUnseen.run();
    }
    return context;
  }

  /** Whether no response can follow. An unsampled span shows no kind. */
  private static boolean isPublishing(Context context) {
    return Span.fromContext(context) instanceof ReadableSpan span
        && span.getKind() == SpanKind.PRODUCER;
  }

  /** Nothing in a gRPC call's headers says whether it has one request. */
  private static <C> boolean mayOpenAStream(@Nullable C carrier, TextMapGetter<C> getter) {
    return String.valueOf(getter.get(carrier, "content-type")).startsWith("application/grpc")
        || "websocket".equalsIgnoreCase(getter.get(carrier, "upgrade"));
  }

  private static boolean hasSdk() {
    try {
      return !isPublishing(Context.root());
    } catch (LinkageError absent) {
      return false;
    }
  }
}
