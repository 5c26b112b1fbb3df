package io.cutwatch.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How one host's wall clock was set over time. Sightings add up in any order and any number of
 * times, so each jump counts once, whichever shippers and spools show it.
 *
 * @param sightings the first and the last of each setting, in order
 */
public record ClockSettings(List<Sighting> sightings) {
  public static final ClockSettings UNKNOWN = new ClockSettings(List.of());

  /** A spool's header has whole milliseconds, and older probes rounded both clocks. */
  public static final long ERROR_MICROS = 2_000;

  /** A probe goes on by the old setting for up to 10 ms. */
  private static final long PROBE_LAG_MICROS = 20_000;

  private static final int RECENT_SIGHTINGS = 128;

  /**
   * One look at the host's two clocks.
   *
   * @param uptimeMicros by the monotonic clock, which gives the order
   * @param bootMicros the wall clock less the monotonic one
   * @param justSet a shipper saw this setting begin, and reported any breach itself
   */
  public record Sighting(long uptimeMicros, long wallMicros, long bootMicros, boolean justSet) {
    public static Sighting of(long wallMicros, long bootMicros) {
      return new Sighting(wallMicros - bootMicros, wallMicros, bootMicros, false);
    }

    public Sighting asJustSet() {
      return new Sighting(uptimeMicros, wallMicros, bootMicros, true);
    }

    public boolean agreesWith(Sighting other) {
      return Math.abs(bootMicros - other.bootMicros) <= ERROR_MICROS;
    }
  }

  /** One setting was seen from {@code first} to {@code last}, and another at {@code next}. */
  public record Change(Sighting first, Sighting last, Sighting next) {
    public long byMicros() {
      return next.bootMicros - last.bootMicros;
    }

    /** Whether the other is the same change, seen at least as closely. */
    public boolean covers(Change other) {
      return last.uptimeMicros <= other.last.uptimeMicros
          && other.next.uptimeMicros <= next.uptimeMicros
          && last.agreesWith(other.last)
          && next.agreesWith(other.next);
    }

    /** {@code keys} are as {@link ClockJump#hosts}. */
    public ClockJump toJump(String host, List<Long> keys) {
      long back = Math.max(0, -byMicros());
      long from = last.wallMicros - back - ERROR_MICROS;
      long to = next.wallMicros + back + PROBE_LAG_MICROS;
      return new ClockJump(
          new Clocks.Breach(from, to, causeOf(host, byMicros())),
          Math.abs(byMicros()) + ERROR_MICROS,
          keys);
    }

    public boolean isUnseenBreach(long toleranceMicros) {
      return !next.justSet && isBreach(byMicros(), toleranceMicros);
    }

    /** It covers all of the earlier setting, which may never have been compared. */
    public Clocks.Breach toBreach(String host, long toleranceMicros) {
      long margin = 2 * (Math.abs(byMicros()) + toleranceMicros);
      return new Clocks.Breach(
          first.wallMicros - margin,
          next.wallMicros + margin + PROBE_LAG_MICROS,
          causeOf(host, byMicros()));
    }
  }

  public static boolean isBreach(long jumpMicros, long toleranceMicros) {
    return Math.abs(jumpMicros) > Math.max(toleranceMicros, ERROR_MICROS);
  }

  public static String causeOf(String host, long jumpMicros) {
    String how = jumpMicros > 0 ? "forward" : "back";
    return "the clock of host \"" + host + "\" was set " + how + " by " + inMillis(jumpMicros);
  }

  public static String inMillis(long micros) {
    return BigDecimal.valueOf(Math.abs(micros) / 100, 1).stripTrailingZeros().toPlainString()
        + " ms";
  }

  public ClockSettings with(List<Sighting> more) {
    List<Sighting> kept = new ArrayList<>();
    for (Setting setting : settingsOf(Stream.concat(sightings.stream(), more.stream()))) {
      Stream.of(setting.first, setting.last).distinct().forEach(kept::add);
    }
    return new ClockSettings(List.copyOf(kept));
  }

  /** Forgets the oldest, so that it takes bounded room. */
  public ClockSettings recent() {
    int size = sightings.size();
    return new ClockSettings(
        List.copyOf(sightings.subList(Math.max(0, size - RECENT_SIGHTINGS), size)));
  }

  public List<Sighting> after(Sighting start) {
    return sightings.stream().filter(each -> each.uptimeMicros > start.uptimeMicros).toList();
  }

  /** What the clock showed when it was last seen. */
  public long lastWallMicros() {
    return sightings.isEmpty() ? -Clocks.FOREVER : sightings.get(sightings.size() - 1).wallMicros;
  }

  public List<Change> changes() {
    List<Setting> settings = settingsOf(sightings.stream());
    List<Change> changes = new ArrayList<>();
    for (int i = 1; i < settings.size(); i++) {
      Setting before = settings.get(i - 1);
      changes.add(new Change(before.first, before.last, settings.get(i).first));
    }
    return changes;
  }

  private record Setting(Sighting first, Sighting last) {
    boolean admits(Sighting next) {
      return next.agreesWith(first) && next.agreesWith(last);
    }

    Setting through(Sighting next) {
      return new Setting(next.justSet ? first.asJustSet() : first, next);
    }
  }

  private static List<Setting> settingsOf(Stream<Sighting> sightings) {
    List<Setting> settings = new ArrayList<>();
    for (Sighting next :
        sightings.sorted(Comparator.comparingLong(Sighting::uptimeMicros)).toList()) {
      int last = settings.size() - 1;
      boolean same = last >= 0 && settings.get(last).admits(next);
      settings.add(same ? settings.remove(last).through(next) : new Setting(next, next));
    }
    return settings;
  }
}
