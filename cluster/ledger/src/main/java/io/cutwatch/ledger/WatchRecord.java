package io.cutwatch.ledger;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Arming;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.EarlierKnown;
import io.cutwatch.wire.DetectionCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the state machine keeps of a watch. Its fields are a stored format. */
final class WatchRecord {
  private static final Gap CONTRADICTED =
      new Gap(
          Gap.WHOLE_RUN,
          Gap.OF_A_BUG + "a detection came after never-held",
          true,
          null,
          null,
          null);

  WatchSpec spec;
  long detections;

  /** How many of them are on its list of known ones. */
  long knownDetections;

  private transient @Nullable Predicate<Detection> known;

  /** Every id that the watch has had, oldest first. Re-arming adds one. */
  final List<Long> ids = new ArrayList<>();

  /**
   * By the number of shares, then by share: racing checkers may have split the watch differently.
   */
  private final Map<Integer, Map<Integer, Conclusion>> concludedShares = new TreeMap<>();

  private @Nullable Conclusion conclusion;

  /** The armings that have ended, each a record of its own with one id and no detections. */
  final List<WatchRecord> earlier = new ArrayList<>();

  /** Only in the record of an arming that has ended. */
  private @Nullable Long untilMicros;

  /** There too: the run's detections in this range were recorded while its end was on its way. */
  private long overtakenAfter;

  private long overtakenThrough;

  @JsonCreator
  WatchRecord(@JsonProperty("spec") WatchSpec spec) {
    this.spec = spec;
  }

  long id() {
    return ids.get(ids.size() - 1);
  }

  long series() {
    return ids.get(0);
  }

  void arm(long id, WatchSpec armed) {
    ids.add(id);
    spec = armed;
    reopen();
  }

  /**
   * A re-arming that a later one overtook takes effect at that one's moment, or two armings would
   * cover the time in between. Any other keeps its own moment: the last one's clock may be fast.
   */
  Command.RearmWatch inOrder(Command.RearmWatch command) {
    Long seen = command.armingThen();
    Long own = command.nowMicros();
    Long last = earlier.isEmpty() ? null : earlier.get(earlier.size() - 1).untilMicros;
    boolean overtaken = seen != null && seen != id() && own != null && last != null && own < last;
    return overtaken ? command.delayedTo(requireNonNull(last)) : command;
  }

  /** Keeps the current arming as one that has ended. Call it just before {@link #arm}. */
  void endArming(long nowMicros, long detectionsThen, long detectionsNow) {
    var ended = new WatchRecord(spec);
    ended.ids.add(id());
    ended.untilMicros = nowMicros;
    ended.overtakenAfter = detectionsThen;
    ended.overtakenThrough = detectionsNow;
    ended.conclusion = conclusion;
    earlier.add(ended);
  }

  /** The record of one of its armings, which for the current one is this. */
  WatchRecord arming(long id) {
    return id == id() ? this : earlier.stream().filter(e -> e.id() == id).findFirst().orElseThrow();
  }

  /**
   * The armings whose detections may have overtaken the start of this one, the latest first. There
   * are several only if re-armings were on their way together.
   */
  List<WatchRecord> overtakenBefore(long id) {
    int place = id == id() ? earlier.size() : earlier.indexOf(arming(id));
    List<WatchRecord> overtaken = new ArrayList<>();
    for (int i = place - 1;
        i >= 0 && earlier.get(i).overtakenThrough > earlier.get(place - 1).overtakenAfter;
        i--) {
      overtaken.add(earlier.get(i));
    }
    return overtaken;
  }

  boolean wasOvertakenBy(long sequence) {
    return overtakenAfter < sequence && sequence <= overtakenThrough;
  }

  /** Whether the recorded match came after this arming's end, and is the one found for the next. */
  boolean tookFromNext(Detection recorded, Encoded found) {
    return !isArmedFor(recorded) && intervalsOf(recorded).equals(intervalsOf(decode(found)));
  }

  private static Set<Map.Entry<String, Long>> intervalsOf(Detection detection) {
    return detection.cut().stream()
        .map(entry -> Map.entry(entry.history(), entry.from()))
        .collect(Collectors.toSet());
  }

  private static Detection decode(Encoded found) {
    return DetectionCodec.decode(found.instance(), found.bytes());
  }

  /**
   * A checker that has yet to hear of a re-arming also finds matches that came after it. It takes
   * them for committed, so its conclusion does not count. One that has heard gives a gap for any
   * detection that this would drop.
   */
  List<Encoded> whileArmed(List<Encoded> detections) {
    return untilMicros == null
        ? detections
        : detections.stream().filter(found -> isArmedFor(decode(found))).toList();
  }

  private boolean isArmedFor(Detection found) {
    return toArming().admits(found);
  }

  long countKnown(List<Encoded> found) {
    return spec.known() == null ? 0 : found.stream().filter(this::isKnown).count();
  }

  private boolean isKnown(Encoded found) {
    if (found.known() != null) {
      return found.known();
    }
    if (known == null) {
      known = EarlierKnown.of(spec);
    }
    return known.test(decode(found));
  }

  /** Refuses a finding that was meant for another watch, should an id ever come to be misread. */
  void requireName(String named) {
    if (!named.equals(spec.name()) && !named.equals(toArming().key())) {
      throw new BadInputException(
          "watch %d is \"%s\", not \"%s\"".formatted(id(), spec.name(), named));
    }
  }

  /**
   * If one checker found what another had missed, there may be more that both did. Entries before
   * version 8 gave no gap for that.
   */
  void countDetections(List<Encoded> fresh, long freshKnown) {
    if (detections == 0
        && fresh.get(0).known() != null
        && conclusion != null
        && toWatch().verdict() == Verdict.NEVER_HELD) {
      conclusion = conclusion.withGaps(List.of(CONTRADICTED));
    }
    detections += fresh.size();
    knownDetections += freshKnown;
  }

  void reopen() {
    concludedShares.clear();
    conclusion = null;
  }

  void reopenAll() {
    reopen();
    earlier.forEach(WatchRecord::reopen);
  }

  boolean hasEndedUnknownTo(Conclusion part) {
    return untilMicros != null && !part.watch().equals(toArming().key());
  }

  /** A checker may conclude with a gap that is merely late, and conclude again without it. */
  void conclude(Conclusion part, Spread spread) {
    if (conclusion != null && conclusion.isFinal()) {
      return;
    }
    Map<Integer, Conclusion> parts =
        concludedShares.computeIfAbsent(part.shares(), shares -> new TreeMap<>());
    // A racer that is behind must not undo a final part: its checker would not say it again.
    parts.merge(part.share(), part, (known, latest) -> known.isFinal() ? known : latest);
    List<Share> cover = spread.cover();
    boolean inCover = cover.contains(new Share(part.share(), part.shares()));
    mergeIfAllConcluded(inCover ? cover : Share.WHOLE.split(part.shares()));
  }

  private void mergeIfAllConcluded(List<Share> shares) {
    List<Conclusion> parts =
        shares.stream()
            .map(share -> concludedShares.getOrDefault(share.of(), Map.of()).get(share.index()))
            .takeWhile(Objects::nonNull)
            .toList();
    if (parts.size() == shares.size()) {
      conclusion = Conclusion.merge(parts);
    }
  }

  private Arming toArming() {
    return new Arming(id(), spec, untilMicros);
  }

  RunWatch toWatch() {
    List<Arming> ended =
        earlier.isEmpty() ? List.of() : earlier.stream().map(WatchRecord::toArming).toList();
    return new RunWatch(id(), spec, detections, knownDetections, ended, conclusionOfAll());
  }

  private @Nullable Conclusion conclusionOfAll() {
    if (conclusion == null || earlier.isEmpty()) {
      return conclusion;
    }
    List<List<Gap>> gaps = new ArrayList<>(List.of(conclusion.gaps()));
    long takeovers = conclusion.takeovers();
    for (WatchRecord ended : earlier) {
      if (ended.conclusion == null) {
        return null;
      }
      gaps.add(ended.conclusion.gaps());
      takeovers += ended.conclusion.takeovers();
    }
    return new Conclusion(
        spec.name(),
        conclusion.factsVersion(),
        GapList.union(gaps),
        conclusion.terms(),
        0,
        1,
        takeovers);
  }
}
