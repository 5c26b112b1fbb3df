package io.cutwatch.grpc;

import io.grpc.Attributes;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;

/** A value for each connection, for as long as that lasts. Not thread-safe. */
final class PerConnection<V> {
  /** A later connection can have equal attributes, so this says whose they were. */
  private record Known<V>(WeakReference<Attributes> transport, V value) {}

  private final Map<Attributes, Known<V>> known = new WeakHashMap<>();

  @SuppressWarnings("ReferenceEquality")
  V of(Attributes transport, Supplier<V> ifNew) {
    Known<V> entry = known.get(transport);
    if (entry == null || entry.transport().get() != transport) {
      entry = new Known<>(new WeakReference<>(transport), ifNew.get());
      known.remove(transport);
      known.put(transport, entry);
    }
    return entry.value();
  }
}
