package io.cutwatch.opentelemetry;

import io.opentelemetry.context.Context;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * No propagator is called for a response, so each is counted as its request leaves. By reflection,
 * since a program may have OpenTelemetry's context with neither its API nor its SDK.
 */
final class Responses {
  private record Spans(Method fromContext, Class<?> readable, Method kind) {}

  private static final @Nullable Spans SPANS = findSpans();

  private Responses() {}

  /** False only for a message that is known to be published: an unsampled span shows no kind. */
  static boolean mayFollow(Context context) {
    if (SPANS == null) {
      return true;
    }
    try {
      Object span = SPANS.fromContext().invoke(null, context);
      return !SPANS.readable().isInstance(span)
          || !String.valueOf(SPANS.kind().invoke(span)).equals("PRODUCER");
    } catch (ReflectiveOperationException e) {
      return true;
    }
  }

  private static @Nullable Spans findSpans() {
    try {
      Class<?> readable = Class.forName("io.opentelemetry.sdk.trace.ReadableSpan");
      // Not by name, which the agent changes for the API but not for the SDK.
      Class<?> kind = readable.getMethod("getKind").getReturnType();
      Class<?> span = Class.forName(kind.getPackageName() + ".Span");
      return new Spans(
          span.getMethod("fromContext", Context.class), readable, readable.getMethod("getKind"));
    } catch (ReflectiveOperationException absent) {
      return null;
    }
  }
}
