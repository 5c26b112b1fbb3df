package io.cutwatch.report;

import static java.util.stream.Collectors.joining;

import io.cutwatch.api.Reported;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Rings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a report says of one detection: its intervals, its proof, and reasons to doubt it matters.
 */
final class DetectionLayout {
  private static final int MAX_NAMES = 5;

  private final Page page;
  private final int maxRows;
  private final List<String> chosen;

  DetectionLayout(Page page, int maxRows) {
    this(page, maxRows, List.of());
  }

  /** The rows of the {@code chosen} processes come first, so that a wide cut shows them. */
  DetectionLayout(Page page, int maxRows, List<String> chosen) {
    this.chosen = chosen;
    this.page = page;
    this.maxRows = maxRows;
  }

  void detection(Reported reported, boolean nameTheWatch) {
    Detection detection = reported.detection();
    String bindings =
        detection.bindings().entrySet().stream()
            .map(binding -> spellBound(binding.getKey()) + " = " + Names.spell(binding.getValue()))
            .collect(joining(", "));
    page.heading(
        "Detection "
            + reported.sequence()
            + (Boolean.TRUE.equals(reported.isNew()) ? " (new)" : "")
            + (reported.known() == null ? "" : " (known)")
            + (nameTheWatch ? " of " + detection.watch() : "")
            + (bindings.isEmpty() ? "" : ": " + bindings));
    intervals(detection);
    boolean isRing = detection.cut().stream().anyMatch(CutEntry::inRing);
    if (isRing) {
      page.sentence(ring(detection));
    }
    if (detection.cut().stream().anyMatch(CutEntry::standsInGroup)) {
      group(detection);
    } else if (detection.cut().stream().allMatch(CutEntry::neverEnds)) {
      String what = detection.cut().get(0).once() == null ? "holds began" : "flags rose";
      page.sentence(
          isRing
              ? "Each of its arcs was raised in the run."
              : "Each of these " + what + " in the run.");
    } else if (detection.cut().size() > 1) {
      page.sentence("These could have held at once: none ended before another began.");
      if (detection.overlappedOnWallClock() != null) {
        page.sentence(
            detection.overlappedOnWallClock()
                ? "They also overlapped on the wall clock."
                : apart(detection));
      }
    }
    caveats(detection);
    caveat(
        page,
        "The hosts' clocks were out of their tolerance at the time, so it may not hold on a true clock: ",
        reported.breaches(),
        any -> true,
        Clocks.Breach::cause);
  }

  private String ring(Detection detection) {
    List<String> names =
        Rings.keysOf(detection).stream()
            .map(key -> Names.spell(KeyParts.split(key).get(0)))
            .toList();
    return "A ring of "
        + (names.size() == 1 ? "one arc" : Units.number(names.size()) + " arcs")
        + ": "
        + names.stream().limit(maxRows).collect(joining(" -> "))
        + (names.size() > maxRows ? " -> ... -> " : " -> ")
        + names.get(0)
        + ".";
  }

  private void group(Detection detection) {
    page.sentence(
        "Those in the group could have held at once"
            + (detection.cut().stream().allMatch(CutEntry::standsInGroup)
                ? "."
                : ", and the others then or later: none of those ended before another began."));
    if (detection.overlappedOnWallClock() != null) {
      page.sentence(
          "On the wall clock that was "
              + (detection.overlappedOnWallClock() ? "so too." : "not so."));
    }
  }

  private void intervals(Detection detection) {
    List<CutEntry> arcs = Rings.arcsOf(detection);
    List<CutEntry> cut =
        (arcs.isEmpty() ? detection.cut() : arcs)
            .stream()
                .sorted(Comparator.comparing(entry -> !chosen.contains(entry.process())))
                .toList();
    Table table = new Table("process", "interval", "values", "from", "to", "proof", "note");
    for (CutEntry entry : cut.subList(0, Math.min(cut.size(), maxRows))) {
      table.addNoted(
          entry.process(),
          number(entry) + (entry.standsInGroup() ? ", in the group" : ""),
          entry.values().entrySet().stream()
              .map(each -> each.getKey() + " = " + each.getValue())
              .collect(joining(", ")),
          start(entry),
          end(entry),
          cut.size() > 1 && !entry.neverEnds() ? proof(detection, entry) : "",
          entry.note() == null ? "" : entry.note());
    }
    page.table(table);
    Layout.more(page, cut.size() - maxRows);
  }

  private static String number(CutEntry entry) {
    if (entry.once() != null) {
      return entry.once().toString();
    }
    String number = (entry.intervalIsBound() ? "at least " : "") + entry.interval();
    CutEntry.Hold hold = entry.hold();
    if (hold != null && entry.inRing()) {
      return hold.flag() + (hold.endless() ? "" : ", arc " + number);
    }
    return hold == null ? number : "hold " + number + " of " + hold.flag();
  }

  private static String spellBound(String name) {
    return name.startsWith(Detection.WHICH_NAMESAKE) ? name : "$" + name;
  }

  private static String start(CutEntry entry) {
    if (entry.from() == 0 && entry.startMicros() == null) {
      return "the start";
    }
    return entry.startMicros() == null ? "event " + entry.from() : Units.time(entry.startMicros());
  }

  private static String end(CutEntry entry) {
    if (entry.neverEnds()) {
      return "";
    }
    Long start = entry.startMicros();
    Long end = entry.endMicros();
    if (entry.once() != null) {
      String until = end == null ? "event " + entry.until() : Units.time(end);
      return entry.open() ? "not raised" + (end == null ? "" : " by " + until) : until;
    }
    if (entry.open()) {
      String state = entry.exited() ? "open at exit" : "open when detected";
      // An outage holds on after the exit, and may have gone on since it was detected.
      String until = entry.exited() ? ", held at least until " : ", last seen ";
      return end == null ? state : state + until + Units.timeAfter(start, end);
    }
    if (end == null) {
      return "event " + entry.until();
    }
    return Units.timeAfter(start, end)
        + (start == null ? "" : " (" + Units.duration(end - start) + ")");
  }

  /** How far the others had heard of this process as they started, against where its part ends. */
  private static String proof(Detection detection, CutEntry entry) {
    Map<String, Long> join = detection.join();
    long heard = join == null ? 0 : join.getOrDefault(entry.process(), 0L);
    for (CutEntry other : detection.cut()) {
      if (!other.equals(entry) && entry.mustOutlast(other)) {
        heard = Math.max(heard, other.clock().getOrDefault(entry.process(), 0L));
      }
    }
    // A join has the entry's own clock in it too.
    return (join == null ? "heard " : "heard at most ") + heard + " < until " + entry.until();
  }

  private static long lastStart(List<CutEntry> cut) {
    return cut.stream()
        .map(CutEntry::startMicros)
        .filter(Objects::nonNull)
        .reduce(Long.MIN_VALUE, Math::max);
  }

  private static String apart(Detection detection) {
    long lastStart = lastStart(detection.cut());
    long firstEnd = Long.MAX_VALUE;
    for (CutEntry entry : detection.cut()) {
      // One that was open in a living process may have gone on for any time since.
      if (entry.endMicros() != null && (!entry.open() || entry.exited())) {
        firstEnd = Math.min(firstEnd, entry.endMicros());
      }
    }
    return lastStart > firstEnd
        ? "On the wall clock they did not overlap, but were "
            + Units.duration(lastStart - firstEnd)
            + " apart."
        : "They had not been seen to overlap on the wall clock when this was detected.";
  }

  private void caveats(Detection detection) {
    List<CutEntry> cut = detection.cut();
    caveat(page, "Exited before its interval ended: ", cut, CutEntry::exited, CutEntry::process);
    long lastStart = lastStart(cut);
    boolean isBesideAGroup = cut.stream().anyMatch(CutEntry::standsInGroup);
    caveat(
        page,
        "This rests on a process that was last seen alive before another's interval began, which"
            + " WHILE ALIVE would rule out: ",
        cut,
        entry ->
            entry.exited()
                && !isBesideAGroup
                && entry.endMicros() != null
                && entry.endMicros() < lastStart,
        CutEntry::process);
    // No message can rule out an overlap in real time.
    if (cut.size() > 1
        && !cut.stream().allMatch(CutEntry::neverEnds)
        && !Boolean.TRUE.equals(detection.overlappedOnWallClock())) {
      unseenOrder(detection);
    }
    caveat(
        page,
        "A stamp or some history is missing, so these clocks are upper bounds, which still prove it: ",
        cut,
        entry -> entry.clockIsBound() && !entry.neverEnds(),
        CutEntry::process);
    caveat(
        page,
        "An earlier match may hide in a gap: ",
        detection.afterGaps(),
        gap -> true,
        (Gap gap) -> gap.process() + " (" + gap.reason() + ")");
  }

  private void unseenOrder(Detection detection) {
    List<CutEntry> cut = detection.cut();
    caveat(
        page,
        "Messages came with no stamp, so an ordering may be hidden: ",
        cut,
        entry -> entry.unstamped() > 0,
        entry -> Units.number(entry.unstamped()) + " to " + entry.process());
    boolean strangers =
        detection.join() == null
            && cut.stream().allMatch(entry -> entry.unstamped() == 0 && heardOfNoOther(entry));
    if (strangers && Boolean.FALSE.equals(detection.overlappedOnWallClock())) {
      page.sentence(
          "None had heard of another by a stamp, so an ordering by any other means is hidden."
              + " If a lock in a database orders them, take it through StampedLocks."
              + " If only time does, add `WITHIN 0ms`.");
    }
  }

  private static boolean heardOfNoOther(CutEntry entry) {
    return !entry.clockIsBound()
        && entry.clock().keySet().stream().allMatch(entry.process()::equals);
  }

  static <T> void caveat(
      Page page, String text, List<T> all, Predicate<T> applies, Function<T, String> name) {
    List<String> affected = all.stream().filter(applies).map(name).distinct().toList();
    if (!affected.isEmpty()) {
      int others = affected.size() - MAX_NAMES;
      page.sentence(
          text
              + affected.stream().limit(MAX_NAMES).collect(joining(", "))
              + (others > 0 ? " and " + Units.number(others) + " more." : "."));
    }
  }
}
