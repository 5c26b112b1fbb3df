package io.cutwatch.model;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * How far the wall clocks of a run's hosts can be trusted, and so what a time on one host says of
 * the time on another.
 *
 * @param toleranceMicros the most by which the clocks of two machines differ, outside a breach
 * @param breaches in the order of their starts
 * @param jumps likewise. All are allowed for, unless {@link #ofHost} has left out those of other
 *     hosts
 * @param uncompared the keys of hosts that have gone, and were never compared with those that
 *     remain. Nobody knows their last times, so {@link #between} compares none of them
 */
public record Clocks(
    long toleranceMicros, List<Breach> breaches, List<ClockJump> jumps, List<Long> uncompared) {
  /** Those of a trace, whose times are taken as they are written. */
  public static final Clocks EXACT = new Clocks(0, List.of());

  /** NTP keeps the clocks of a data centre well within this. */
  public static final long DEFAULT_TOLERANCE_MICROS = 10_000;

  /** Later than any wall time, and still safe to add a duration to. */
  public static final long FOREVER = 1L << 61;

  private static final Breach NEVER_COMPARED =
      new Breach(-FOREVER, Long.MAX_VALUE, "two clocks were never compared");

  /**
   * A stretch in which the tolerance is not known to have held. It covers whatever any host's clock
   * showed meanwhile. So a time inside it tells only that the moment lies somewhere in the stretch,
   * and a time outside it is sound.
   *
   * @param toMicros the first sound time after it, or {@link Long#MAX_VALUE} while it lasts
   * @param cause in plain words, with the host's name
   */
  public record Breach(long fromMicros, long toMicros, String cause) {
    public boolean contains(long wallMicros) {
      return fromMicros <= wallMicros && wallMicros < toMicros;
    }

    boolean touches(long firstMicros, long lastMicros) {
      return fromMicros <= lastMicros && firstMicros < toMicros;
    }

    public Breach join(Breach other) {
      return new Breach(
          Math.min(fromMicros, other.fromMicros), Math.max(toMicros, other.toMicros), cause);
    }
  }

  /** Where two histories were written. */
  public enum Distance {
    /** Their times compare exactly, unless that clock was set. */
    SAME_HOST,
    /** Two hosts on one machine. They need no tolerance, but a breach applies. */
    SAME_MACHINE,
    APART
  }

  /** How one time lies to another. Equal times of one host are {@code NOT_BEFORE}. */
  public enum Order {
    BEFORE,
    TOO_CLOSE,
    NOT_BEFORE
  }

  public Clocks {
    breaches = breaches.stream().sorted(Comparator.comparingLong(Breach::fromMicros)).toList();
    jumps = ClockJump.joined(jumps);
    // Earlier releases stored none.
    uncompared = List.copyOf(Objects.requireNonNullElse(uncompared, List.of()));
  }

  public Clocks(long toleranceMicros, List<Breach> breaches, List<ClockJump> jumps) {
    this(toleranceMicros, breaches, jumps, List.of());
  }

  public Clocks(long toleranceMicros, List<Breach> breaches) {
    this(toleranceMicros, breaches, List.of());
  }

  /** For reckoning from the times of one host, which says whether it is among some. */
  public Clocks ofHost(Predicate<List<Long>> isAmong) {
    return jumps.isEmpty()
        ? this
        : new Clocks(
            toleranceMicros,
            breaches,
            jumps.stream().filter(jump -> isAmong.test(jump.hosts())).toList());
  }

  /** For comparing the times of two hosts. Each says whether it is among some. */
  public Clocks between(Predicate<List<Long>> one, Predicate<List<Long>> other) {
    Clocks both = ofHost(one.or(other));
    return one.test(uncompared) || other.test(uncompared)
        ? new Clocks(toleranceMicros, List.of(NEVER_COMPARED), both.jumps)
        : both;
  }

  /** Whether a time on one history is surely before a time on another, or surely not. */
  public Order order(long wallMicros, long otherWallMicros, Distance distance) {
    if (wallMicros < earliest(otherWallMicros, 0, distance)) {
      return Order.BEFORE;
    }
    return wallMicros >= latest(otherWallMicros, 0, distance) ? Order.NOT_BEFORE : Order.TOO_CLOSE;
  }

  /**
   * The least that a clock at this distance may have shown, so long after a time of another clock.
   * It never falls as the time rises, and neither does {@link #latest}.
   */
  public long earliest(long wallMicros, long laterByMicros, Distance distance) {
    return distance == Distance.SAME_HOST
        ? ownEarliest(wallMicros, laterByMicros)
        : startOfBreach(
            ownEarliest(startOfBreach(wallMicros), laterByMicros) - toleranceAt(distance));
  }

  /** The most that it may have shown. */
  public long latest(long wallMicros, long laterByMicros, Distance distance) {
    return distance == Distance.SAME_HOST
        ? ownLatest(wallMicros, laterByMicros)
        : endOfBreach(ownLatest(endOfBreach(wallMicros), laterByMicros) + toleranceAt(distance));
  }

  /** Those that have some time from the one to the other. */
  public List<Breach> breachesIn(long fromMicros, long toMicros) {
    return breaches.stream().filter(breach -> breach.touches(fromMicros, toMicros)).toList();
  }

  /** As {@link #breachesIn}, for the stretches of jumps. */
  public List<Breach> jumpsIn(long fromMicros, long toMicros) {
    return jumps.stream()
        .map(ClockJump::stretch)
        .filter(stretch -> stretch.touches(fromMicros, toMicros))
        .toList();
  }

  /** The breaches, and then the jumps that made none of them. */
  public List<Breach> breachesAndJumpsIn(long fromMicros, long toMicros) {
    List<Breach> found = breachesIn(fromMicros, toMicros);
    Stream<Breach> others =
        jumpsIn(fromMicros, toMicros).stream()
            .filter(jump -> found.stream().noneMatch(each -> each.cause.equals(jump.cause)));
    return Stream.concat(found.stream(), others).toList();
  }

  /**
   * How far jumps may have moved the clock while it counted some time.
   *
   * @param end where the count ends, if it is made so much longer
   */
  public long errorOfCount(long fromMicros, LongUnaryOperator end) {
    long error = 0;
    for (ClockJump jump : jumps) {
      error += jump.stretch().touches(fromMicros, end.applyAsLong(error)) ? jump.sizeMicros() : 0;
    }
    return error;
  }

  private long ownEarliest(long wallMicros, long laterByMicros) {
    long bound = wallMicros + laterByMicros;
    for (int i = jumps.size() - 1; i >= 0; i--) {
      bound = jumps.get(i).lower(bound, wallMicros, laterByMicros);
    }
    return bound;
  }

  private long ownLatest(long wallMicros, long laterByMicros) {
    long bound = wallMicros + laterByMicros;
    for (int i = 0; i < jumps.size(); i++) {
      bound = jumps.get(i).raise(bound, wallMicros, laterByMicros);
    }
    return bound;
  }

  private long toleranceAt(Distance distance) {
    return distance == Distance.APART ? toleranceMicros : 0;
  }

  private long startOfBreach(long wallMicros) {
    long start = wallMicros;
    for (int i = breaches.size() - 1; i >= 0; i--) {
      Breach breach = breaches.get(i);
      start = breach.contains(start) ? Math.max(-FOREVER, breach.fromMicros) : start;
    }
    return start;
  }

  private long endOfBreach(long wallMicros) {
    long end = wallMicros;
    for (int i = 0; i < breaches.size(); i++) {
      Breach breach = breaches.get(i);
      end = breach.contains(end) ? Math.min(FOREVER, breach.toMicros) : end;
    }
    return end;
  }
}
