package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads stamps from a carrier. It loads none of the probe's classes, which the agent lacks. */
final class StampField {
  static final String NAME = Probe.STAMP_HEADER;

  /** Getters have this since OpenTelemetry 1.50. */
  private static final boolean HAS_GET_ALL =
      Arrays.stream(TextMapGetter.class.getMethods())
          .anyMatch(method -> method.getName().equals("getAll"));

  private StampField() {}

  /** Gives {@code accept} each stamp, or null if there is none. */
  static <C> void read(
      @Nullable C carrier, TextMapGetter<C> getter, Consumer<@Nullable String> accept) {
    if (!HAS_GET_ALL) {
      accept.accept(getter.get(carrier, NAME));
      return;
    }
    // Some setters append to a carrier that is used again, so the first stamp may be an old one.
    Iterator<String> stamps = getter.getAll(carrier, NAME);
    if (!stamps.hasNext()) {
      accept.accept(null);
    }
    stamps.forEachRemaining(accept);
  }
}
