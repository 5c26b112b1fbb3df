package io.cutwatch.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Some hosts' clocks were set. Two times of such a clock, in the stretch or on either side of it,
 * may then be nearer or further apart than they seem.
 *
 * @param stretch covers all that those clocks showed from just before to just after, and so the
 *     times that stood still until a clock that was set back had caught up
 * @param sizeMicros the most by which one of them moved, forward and back together
 * @param hosts the keys by which histories name their hosts
 */
public record ClockJump(Clocks.Breach stretch, long sizeMicros, List<Long> hosts) {
  public ClockJump {
    hosts = hosts.stream().distinct().sorted().toList();
  }

  /** In order, with none that overlap. */
  public static List<ClockJump> joined(List<ClockJump> jumps) {
    List<ClockJump> joined = new ArrayList<>();
    for (ClockJump next :
        jumps.stream().sorted(Comparator.comparingLong(ClockJump::from)).toList()) {
      int last = joined.size() - 1;
      joined.add(
          last >= 0 && next.from() < joined.get(last).to() ? joined.remove(last).join(next) : next);
    }
    return List.copyOf(joined);
  }

  public ClockJump join(ClockJump other) {
    Clocks.Breach both = stretch.join(other.stretch);
    long size = Math.min(sizeMicros + other.sizeMicros, both.toMicros() - both.fromMicros());
    return new ClockJump(both, size, Stream.concat(hosts.stream(), other.hosts.stream()).toList());
  }

  /** Whether those of the others that lie within its stretch add up to its size. */
  public boolean isMadeUpOf(List<ClockJump> others) {
    long error = 2 * ClockSettings.ERROR_MICROS;
    List<ClockJump> within =
        others.stream().filter(each -> each.from() >= from() - error && each.to() <= to()).toList();
    long size = within.stream().mapToLong(ClockJump::sizeMicros).sum();
    return !within.isEmpty() && Math.abs(size - sizeMicros) <= error * within.size();
  }

  /** Lowers a bound on what the clock showed so long after one of its times. */
  long lower(long bound, long wallMicros, long laterByMicros) {
    long least = Math.max(bound - sizeMicros, from() + Math.min(0, laterByMicros));
    return liesBetween(wallMicros, bound) ? Math.min(bound, least) : bound;
  }

  long raise(long bound, long wallMicros, long laterByMicros) {
    long most = Math.min(bound + sizeMicros, to() + Math.max(0, laterByMicros));
    return liesBetween(wallMicros, bound) ? Math.max(bound, most) : bound;
  }

  private boolean liesBetween(long one, long other) {
    return stretch.touches(Math.min(one, other), Math.max(one, other));
  }

  private long from() {
    return stretch.fromMicros();
  }

  private long to() {
    return stretch.toMicros();
  }
}
