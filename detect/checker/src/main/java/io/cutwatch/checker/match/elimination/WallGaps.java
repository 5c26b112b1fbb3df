package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.Death;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the wall clock could not decide for one watch, and the takeovers that it assumed. */
public final class WallGaps {
  private static final int MAX_GAPS_NAMED = 64;
  static final long NO_TIME = Long.MIN_VALUE;
  private static final String DIED_UNSEEN = "it died unseen, and a match depends on when";
  private static final String LOST_NAMESAKE =
      "NOT ONCE depends on whether it lived in history that is lost";
  private static final String LOST_LIFE =
      "an outage depends on whether it lived in history that is lost";

  /** A history has one gap for each death, and for each way in which the clocks left it open. */
  private record Cause(Timeline process, String reason, String of, @Nullable Long toMicros) {
    static Cause of(Timeline process, Gap gap) {
      return new Cause(
          process, gap.reason(), Objects.requireNonNull(gap.history()), gap.toMicros());
    }
  }

  /** A gap, and the end of the first head that it left undecided. */
  private record Named(Gap gap, long end) {
    Named earlier(Named other) {
      return other.end < end ? other : this;
    }
  }

  private final RunIndex run;
  private final Map<Cause, Named> named = new LinkedHashMap<>();
  private final Set<Reading> takeovers = new LinkedHashSet<>();

  WallGaps(RunIndex run) {
    this.run = run;
  }

  static boolean isOne(Gap gap) {
    return gap.blamesClocks() || gap.reason().equals(DIED_UNSEEN) || gap.reason().equals(LOST_LIFE);
  }

  static Gap ofLostNamesake(Timeline process) {
    return new Gap(
        process.process(), LOST_NAMESAKE, true, HistoryIds.format(process.history()), null, null);
  }

  static Gap ofLostLife(Timeline process) {
    return new Gap(
        process.process(), LOST_LIFE, true, HistoryIds.format(process.history()), null, null);
  }

  static Gap ofDeath(Timeline process, Death death) {
    return new Gap(
        process.process(),
        DIED_UNSEEN,
        true,
        HistoryIds.format(process.history()),
        Gaps.wall(death.lastSeenMicros()),
        death.deadByMicros());
  }

  /** For a comparison that reaches from one of two times to the other, reckoned from a start. */
  static Gap ofClocks(
      Clocks clocks, Timeline process, long micros, long otherMicros, long startMicros) {
    long from = Math.min(micros, otherMicros);
    long to = Math.max(micros, otherMicros);
    List<Clocks.Breach> breaches =
        clocks.breachesAndJumpsIn(from, to + 2 * clocks.toleranceMicros());
    breaches = breaches.isEmpty() ? clocks.jumpsIn(from, startMicros) : breaches;
    Clocks.Breach breach = breaches.isEmpty() ? null : breaches.get(breaches.size() - 1);
    String reason = Gap.reasonOfClocks(clocks.toleranceMicros(), breach);
    Long since = to < process.wallAt(0) ? null : to;
    return new Gap(
        process.process(), reason, true, HistoryIds.format(process.history()), since, null);
  }

  /** The heads would match, but for this one. */
  void add(Intervals head, Gap gap) {
    named.merge(Cause.of(head.timeline(), gap), new Named(gap, head.end()), Named::earlier);
  }

  /** A ring depends on this death of the process or, with none, on the clocks between two times. */
  public void leaveOpen(
      Timeline process, @Nullable Death death, Clocks clocks, long fromMicros, long toMicros) {
    Gap gap =
        death != null
            ? ofDeath(process, death)
            : ofClocks(clocks, process, fromMicros, toMicros, fromMicros);
    named.putIfAbsent(Cause.of(process, gap), new Named(gap, 0));
  }

  /** Takes over those of a scout's gaps that one of its detections names. */
  void adopt(WallGaps scouted, List<Gap> reported) {
    scouted.named.forEach(
        (cause, first) -> {
          if (reported.contains(first.gap)) {
            named.merge(cause, first, Named::earlier);
          }
        });
  }

  /** Whether the breach has left a head of one of these two undecided. */
  boolean blames(Clocks.Breach breach, Timeline one, Timeline other) {
    Clocks clocks = run.clocks();
    List<String> reasons =
        clocks.breachesAndJumpsIn(breach.fromMicros(), breach.toMicros() - 1).stream()
            .map(each -> Gap.reasonOfClocks(clocks.toleranceMicros(), each))
            .toList();
    return named.keySet().stream()
        .anyMatch(
            cause ->
                (cause.process == one || cause.process == other) && reasons.contains(cause.reason));
  }

  boolean has(Intervals head, Gap gap) {
    return named.containsKey(Cause.of(head.timeline(), gap));
  }

  /** A start was taken to follow the end of the life that was last seen at this time. */
  void assume(Reading lastSeen) {
    takeovers.add(lastSeen);
  }

  boolean isEmpty() {
    return named.isEmpty();
  }

  List<Gap> gaps() {
    List<Gap> first =
        named.values().stream()
            .map(Named::gap)
            .distinct()
            .limit(MAX_GAPS_NAMED + 1)
            .collect(Collectors.toCollection(ArrayList::new));
    if (first.size() > MAX_GAPS_NAMED) {
      first.set(MAX_GAPS_NAMED, Gap.FURTHER_CLOCKS);
    }
    return first;
  }

  public Set<Reading> takeovers() {
    return takeovers;
  }

  /** Those in which an earlier match of the head's process may hide. */
  void addGapsBefore(Intervals head, Set<Gap> gaps) {
    named.forEach(
        (cause, first) -> {
          if (cause.process == head.timeline() && first.end <= head.start()) {
            gaps.add(first.gap);
          }
        });
  }

  void save(Saver out) {
    out.put(named.size());
    named.forEach(
        (cause, first) -> {
          Gap gap = first.gap;
          out.put(cause.process.number()).put(first.end);
          out.put(gap.process()).put(gap.reason()).put(cause.of);
          out.put(Objects.requireNonNullElse(gap.fromMicros(), NO_TIME));
          out.put(Objects.requireNonNullElse(gap.toMicros(), NO_TIME));
        });
    out.put(takeovers.size());
    takeovers.forEach(seen -> out.put(seen.process().number()).put(seen.micros()));
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      Timeline process = run.numbered(in.nextInt());
      long end = in.nextLong();
      var gap = new Gap(in.nextText(), in.nextText(), true, in.nextText(), time(in), time(in));
      named.put(Cause.of(process, gap), new Named(gap, end));
    }
    for (int left = in.nextInt(); left > 0; left--) {
      takeovers.add(new Reading(run.numbered(in.nextInt()), in.nextLong()));
    }
  }

  static @Nullable Long time(Loader in) {
    long micros = in.nextLong();
    return micros == NO_TIME ? null : micros;
  }
}
