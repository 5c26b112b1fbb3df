package io.cutwatch.model;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.function.BinaryOperator.maxBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Whether the intervals of a cut all held at one moment of the wall clock. */
public final class WallOverlap {
  private WallOverlap() {}

  /** Says which clock each entry's times are from. */
  public interface Hosts {
    /** Equal for the entries of one host. */
    Object hostOf(CutEntry entry);

    Clocks.Order order(CutEntry entry, long wallMicros, CutEntry other, long otherWallMicros);
  }

  /**
   * Null if a time is missing, if an interval may have lasted unseen until the others began, or if
   * the clocks may differ by enough to decide it.
   *
   * @param mayHaveLivedUntil for an entry whose process exited: how long it may have lived unseen
   */
  public static @Nullable Boolean of(
      List<CutEntry> cut, Hosts hosts, ToLongFunction<CutEntry> mayHaveLivedUntil) {
    if (lacksATime(cut)) {
      return null;
    }
    Collection<CutEntry> lastToStart = lastToStartOnEachHost(cut, hosts);
    Collection<CutEntry> lastInGroup =
        lastToStartOnEachHost(cut.stream().filter(CutEntry::standsInGroup).toList(), hosts);
    Boolean overlap = true;
    for (CutEntry entry : thoseThatMayEnd(cut)) {
      long end = requireNonNull(entry.endMicros());
      for (CutEntry other : entry.standsInGroup() ? lastInGroup : lastToStart) {
        if (mayEndBefore(entry, other, hosts)) {
          long last = entry.exited() ? Math.max(end, mayHaveLivedUntil.applyAsLong(entry)) : end;
          if ((entry.exited() || !entry.open())
              && hosts.order(entry, last, other, start(other)) == Clocks.Order.BEFORE) {
            return false;
          }
          overlap = null;
        }
      }
    }
    return overlap;
  }

  /** Corrects an answer for an interval that an unseen death started, at this time or sooner. */
  public static @Nullable Boolean ifStartedBy(
      long micros, String history, List<CutEntry> cut, @Nullable Boolean overlap) {
    boolean unsure =
        Boolean.TRUE.equals(overlap)
            && thoseThatMayEnd(cut).stream()
                .anyMatch(
                    e -> !e.history().equals(history) && requireNonNull(e.endMicros()) < micros);
    return unsure ? null : overlap;
  }

  /** Whether more history could show that some entry lasted longer. */
  public static boolean maySettle(List<CutEntry> cut) {
    return !lacksATime(cut)
        && cut.stream().noneMatch(CutEntry::standsInGroup)
        && thoseThatMayEnd(cut).stream().anyMatch(entry -> entry.open() || entry.exited());
  }

  /** The entries that more of their history could show to have reached the latest start, or not. */
  public static List<CutEntry> unsettled(List<CutEntry> cut, Clocks clocks, Hosts hosts) {
    Collection<CutEntry> lastToStart = lastToStartOnEachHost(cut, hosts);
    return mayBeUnsettled(cut, clocks).stream()
        .filter(entry -> lastToStart.stream().anyMatch(other -> mayEndBefore(entry, other, hosts)))
        .toList();
  }

  /** Those that would be {@link #unsettled} if each were on a machine of its own. */
  public static List<CutEntry> mayBeUnsettled(List<CutEntry> cut, Clocks clocks) {
    long latestStart = cut.stream().mapToLong(WallOverlap::start).max().orElse(-Clocks.FOREVER);
    long reached = clocks.latest(latestStart, 0, Clocks.Distance.APART);
    return lacksATime(cut)
        ? List.of()
        : thoseThatMayEnd(cut).stream()
            .filter(entry -> requireNonNull(entry.endMicros()) < reached)
            .toList();
  }

  private static Collection<CutEntry> lastToStartOnEachHost(List<CutEntry> cut, Hosts hosts) {
    Map<Object, CutEntry> lastToStart = new HashMap<>();
    for (CutEntry entry : cut) {
      if (entry.startMicros() != null) {
        lastToStart.merge(hosts.hostOf(entry), entry, maxBy(comparingLong(WallOverlap::start)));
      }
    }
    return lastToStart.values();
  }

  private static boolean mayEndBefore(CutEntry entry, CutEntry other, Hosts hosts) {
    long end = requireNonNull(entry.endMicros());
    return hosts.order(entry, end, other, start(other)) != Clocks.Order.NOT_BEFORE;
  }

  private static boolean lacksATime(List<CutEntry> cut) {
    return cut.stream().anyMatch(entry -> entry.startMicros() == null && entry.from() > 0)
        || thoseThatMayEnd(cut).stream().anyMatch(entry -> entry.endMicros() == null);
  }

  /** ONCE outlasts every start. The holds of TWICE have no such answer, since they did end. */
  private static List<CutEntry> thoseThatMayEnd(List<CutEntry> cut) {
    return cut.stream().filter(entry -> entry.once() == null || !entry.neverEnds()).toList();
  }

  private static long start(CutEntry entry) {
    return requireNonNullElse(entry.startMicros(), -Clocks.FOREVER);
  }
}
