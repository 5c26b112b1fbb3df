package io.cutwatch.checker.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A value for each flag of one history, made when the flag first changes. */
final class ByKind<T> {
  private final List<@Nullable T> values = new ArrayList<>();
  private final Function<FlagKind, T> maker;

  ByKind(Function<FlagKind, T> maker) {
    this.maker = maker;
  }

  /** That of the flag whose change the replay has just read. */
  T of(Replay replay) {
    int kind = replay.kind();
    while (values.size() <= kind) {
      values.add(null);
    }
    T value = values.get(kind);
    if (value == null) {
      value = maker.apply(replay.flag());
      values.set(kind, value);
    }
    return value;
  }

  Stream<T> all() {
    return values.stream().filter(Objects::nonNull);
  }
}
