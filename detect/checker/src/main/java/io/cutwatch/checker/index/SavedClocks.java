package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A run's {@link Clocks} in a snapshot. */
final class SavedClocks {
  private SavedClocks() {}

  static void save(Clocks clocks, Saver out) {
    out.put(clocks.toleranceMicros()).put(clocks.breaches().size());
    clocks.breaches().forEach(breach -> save(breach, out));
    out.put(clocks.jumps().size());
    for (ClockJump jump : clocks.jumps()) {
      save(jump.stretch(), out);
      save(jump.hosts(), out.put(jump.sizeMicros()));
    }
    save(clocks.uncompared(), out);
  }

  private static void save(List<Long> hosts, Saver out) {
    out.put(hosts.stream().mapToLong(Long::longValue).toArray(), hosts.size());
  }

  private static void save(Breach breach, Saver out) {
    out.put(breach.fromMicros()).put(breach.toMicros()).put(breach.cause());
  }

  static Clocks load(Loader in) {
    long tolerance = in.nextLong();
    List<Breach> breaches = new ArrayList<>();
    for (int left = in.nextInt(); left > 0; left--) {
      breaches.add(breach(in));
    }
    List<ClockJump> jumps = new ArrayList<>();
    for (int left = in.nextInt(); left > 0; left--) {
      jumps.add(new ClockJump(breach(in), in.nextLong(), hosts(in)));
    }
    return new Clocks(tolerance, breaches, jumps, hosts(in));
  }

  private static List<Long> hosts(Loader in) {
    return Arrays.stream(in.nextLongs()).boxed().toList();
  }

  private static Breach breach(Loader in) {
    return new Breach(in.nextLong(), in.nextLong(), in.nextText());
  }
}
