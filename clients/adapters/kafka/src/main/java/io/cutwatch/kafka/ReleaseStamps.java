package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;

/**
 * The stamps that one consumer reads as it gets partitions, and leaves as it gives them up. A
 * failure is logged and never thrown.
 *
 * <p>A listener is not told how long a {@code close} or a {@code poll} may take, so a release waits
 * only briefly, and its stamp may arrive after the partition has moved. An owner therefore leaves a
 * mark, which its stamp replaces. A successor that finds a mark waits a little for that stamp.
 *
 * <p>A write replaces all of a partition's words, so only its owner may make one. A member whose
 * mark a successor has displaced leaves its stamp aside, in a second list.
 */
final class ReleaseStamps {
  private static final System.Logger LOG = System.getLogger("io.cutwatch.kafka");
  private static final Duration RELEASE_PATIENCE = Duration.ofMillis(500);
  private static final Duration LATE_STAMP_PATIENCE = Duration.ofSeconds(3);
  private static final Duration BETWEEN_READS = Duration.ofMillis(100);

  private static final String MARK = "held:";

  /** Stays once a mark has been displaced. Until then nobody need look aside. */
  private static final String DISPLACED = "displaced";

  /** How a consumer came to give up partitions. */
  enum Release {
    REVOKED,
    LOST,
    /** The consumer has closed with no callback, and so has left its group already. */
    CLOSED,
    /** The callback was cut short, and Kafka may make it again. */
    UNFINISHED
  }

  private final Probe probe;
  private final StampGroup group;
  private final Duration assignmentPatience;
  private final Errands errands = new Errands();
  private final String mark = MARK + UUID.randomUUID();

  /**
   * Only errands use this. While it has any partitions the connection stays, for a quick release.
   */
  private final Set<TopicPartition> held = new HashSet<>();

  /** The stamp of each release that was cut short, which that of its repeat replaces. */
  private final Map<TopicPartition, String> unfinished = new ConcurrentHashMap<>();

  ReleaseStamps(Probe probe, StampGroup group, Duration assignmentPatience) {
    this.probe = probe;
    this.group = group;
    this.assignmentPatience = assignmentPatience;
  }

  /** Accepts what earlier owners left, and returns it for each of the partitions. */
  Map<TopicPartition, List<String>> accept(Collection<TopicPartition> assigned) {
    if (assigned.isEmpty()) {
      return Map.of();
    }
    List<TopicPartition> partitions = List.copyOf(assigned);
    AtomicReference<Map<TopicPartition, List<String>>> found = new AtomicReference<>();
    long assignedMs = System.currentTimeMillis();
    long givesUpNs = System.nanoTime() + assignmentPatience.toNanos();
    errands.run(
        () -> attempt(() -> takeOver(partitions, found, assignedMs, givesUpNs)),
        assignmentPatience);
    Map<TopicPartition, List<String>> read = found.get();
    if (read == null) {
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: could not read the stamps in group {0}, which leaves a gap",
          group.name());
      probe.acceptLost();
    }
    Map<TopicPartition, List<String>> accepted = new HashMap<>();
    for (TopicPartition partition : partitions) {
      accepted.put(partition, read == null ? List.of() : read.getOrDefault(partition, List.of()));
    }
    accepted.values().stream()
        .flatMap(List::stream)
        .distinct()
        .forEach(entry -> probe.acceptText(StampWord.stampIn(entry)));
    unfinished.keySet().removeAll(accepted.keySet());
    return accepted;
  }

  /**
   * The wait for a late stamp ends when the assignment gives up. Nobody would accept the stamp
   * after that, and this consumer's own release would queue behind the wait.
   */
  private void takeOver(
      List<TopicPartition> partitions,
      AtomicReference<Map<TopicPartition, List<String>>> found,
      long assignedMs,
      long givesUpNs)
      throws ExecutionException, InterruptedException {
    held.addAll(partitions);
    Map<TopicPartition, List<String>> latest = group.read(partitions);
    Map<TopicPartition, List<String>> first = new HashMap<>(latest);
    readAside(latest)
        .forEach((partition, words) -> first.merge(partition, words, ReleaseStamps::joined));
    long answeredMs = System.currentTimeMillis();
    first.replaceAll(
        (partition, words) ->
            entriesIn(words, entry -> !StampWord.wasTakenDuringRead(assignedMs, answeredMs, entry))
                .toList());
    found.set(toAccept(first, latest, assignedMs));
    long nowNs = System.nanoTime();
    long deadlineNs = nowNs + Math.min(LATE_STAMP_PATIENCE.toNanos(), givesUpNs - nowNs);
    while (hasAnothersMark(latest) && deadlineNs - System.nanoTime() > 0) {
      Thread.sleep(BETWEEN_READS.toMillis());
      latest = group.read(partitions);
      found.set(toAccept(first, latest, assignedMs));
    }
    Map<TopicPartition, List<String>> marked = new HashMap<>();
    latest.forEach((partition, words) -> marked.put(partition, withOwnMark(words)));
    writeWhatFits(marked);
  }

  private List<String> withOwnMark(List<String> words) {
    boolean displaced = words.contains(DISPLACED) || words.stream().anyMatch(this::isAnothersMark);
    return joined(stampsIn(words).toList(), displaced ? List.of(DISPLACED, mark) : List.of(mark));
  }

  private static List<String> joined(List<String> words, List<String> more) {
    return Stream.concat(words.stream(), more.stream()).toList();
  }

  private Map<TopicPartition, List<String>> readAside(Map<TopicPartition, List<String>> stored)
      throws ExecutionException, InterruptedException {
    List<TopicPartition> partitions = where(stored, words -> words.contains(DISPLACED));
    return partitions.isEmpty() ? Map.of() : group.readAside(partitions);
  }

  private static List<TopicPartition> where(
      Map<TopicPartition, List<String>> stored, Predicate<List<String>> test) {
    return stored.keySet().stream().filter(each -> test.test(stored.get(each))).toList();
  }

  private boolean hasAnothersMark(Map<TopicPartition, List<String>> stored) {
    return stored.values().stream().flatMap(List::stream).anyMatch(this::isAnothersMark);
  }

  private boolean isAnothersMark(String word) {
    return word.startsWith(MARK) && !word.equals(mark);
  }

  /** An expelled member that wakes during the wait is not ordered by it: that overlap must show. */
  private static Map<TopicPartition, List<String>> toAccept(
      Map<TopicPartition, List<String>> first,
      Map<TopicPartition, List<String>> latest,
      long assignedMs) {
    Map<TopicPartition, List<String>> stamps = new HashMap<>();
    first.forEach(
        (partition, entries) -> {
          Stream<String> late =
              entriesIn(
                  latest.getOrDefault(partition, List.of()),
                  entry -> StampWord.ledToAssignmentAt(assignedMs, entry));
          stamps.put(partition, Stream.concat(entries.stream(), late).distinct().toList());
        });
    return stamps;
  }

  private static Stream<String> entriesIn(List<String> words, Predicate<String> counts) {
    return stampsIn(words).flatMap(word -> StampWord.entriesThatCount(word, counts));
  }

  private static Stream<String> stampsIn(List<String> words) {
    return words.stream().filter(word -> !word.startsWith(MARK) && !word.equals(DISPLACED));
  }

  /**
   * Leaves a stamp in place of those that were accepted, which it covers. Any others stay: an
   * expelled member that wakes must not erase the stamp of the one that replaced it.
   */
  void leave(Map<TopicPartition, List<String>> accepted, Release how) {
    if (accepted.isEmpty()) {
      return;
    }
    String stamp = how == Release.CLOSED ? probe.stampText() : StampWord.dated(probe.stampText());
    Map<TopicPartition, List<String>> covered = new HashMap<>();
    accepted.forEach(
        (partition, entries) -> {
          String earlier =
              how == Release.UNFINISHED
                  ? unfinished.put(partition, stamp)
                  : unfinished.remove(partition);
          covered.put(partition, earlier == null ? entries : joined(entries, List.of(earlier)));
        });
    errands.run(() -> attempt(() -> handOver(covered, stamp, how)), RELEASE_PATIENCE);
  }

  private void handOver(Map<TopicPartition, List<String>> covered, String stamp, Release how)
      throws ExecutionException, InterruptedException {
    held.removeAll(covered.keySet());
    Map<TopicPartition, List<String>> stored = new HashMap<>(group.read(covered.keySet()));
    Map<TopicPartition, List<String>> displaced = new HashMap<>();
    for (TopicPartition each :
        where(stored, words -> words.contains(DISPLACED) && !words.contains(mark))) {
      displaced.put(each, stored.remove(each));
    }
    if (!stored.isEmpty()) {
      write(replaced(stored, covered, stamp, how));
    }
    if (!displaced.isEmpty()) {
      Map<TopicPartition, List<String>> aside = replaced(readAside(displaced), covered, stamp, how);
      if (aside.isEmpty() || !(group.writeAside(aside) || group.writeAside(shortened(aside)))) {
        write(replaced(displaced, covered, stamp, how));
      }
    }
    clearCovered(readAside(stored), covered);
  }

  private Map<TopicPartition, List<String>> replaced(
      Map<TopicPartition, List<String>> stored,
      Map<TopicPartition, List<String>> covered,
      String stamp,
      Release how) {
    Map<TopicPartition, List<String>> next = without(stored, covered);
    next.forEach(
        (partition, words) -> {
          if (how != Release.UNFINISHED) {
            words.remove(mark);
          }
          words.add(StampWord.of(stamp, covered.getOrDefault(partition, List.of())));
        });
    return next;
  }

  private static Map<TopicPartition, List<String>> without(
      Map<TopicPartition, List<String>> stored, Map<TopicPartition, List<String>> covered) {
    Map<TopicPartition, List<String>> rest = new HashMap<>();
    stored.forEach(
        (partition, all) -> {
          List<String> words = new ArrayList<>(all);
          List<String> entries = covered.getOrDefault(partition, List.of());
          words.removeIf(word -> entries.contains(StampWord.ownEntry(word)));
          rest.put(partition, words);
        });
    return rest;
  }

  private void clearCovered(
      Map<TopicPartition, List<String>> aside, Map<TopicPartition, List<String>> covered)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, List<String>> rest = without(aside, covered);
    rest.entrySet().removeAll(aside.entrySet());
    if (!rest.isEmpty()) {
      group.writeAside(rest);
    }
  }

  private void write(Map<TopicPartition, List<String>> next)
      throws ExecutionException, InterruptedException {
    try {
      writeWhatFits(next);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof OffsetMetadataTooLarge) {
        next.replaceAll((partition, words) -> List.of(StampWord.UNREADABLE));
        group.write(next);
      }
      throw e;
    }
  }

  private void writeWhatFits(Map<TopicPartition, List<String>> next)
      throws ExecutionException, InterruptedException {
    try {
      group.write(next);
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof OffsetMetadataTooLarge)) {
        throw e;
      }
      group.write(shortened(next));
    }
  }

  private static Map<TopicPartition, List<String>> shortened(
      Map<TopicPartition, List<String>> stored) {
    Map<TopicPartition, List<String>> shorter = new HashMap<>(stored);
    shorter.replaceAll((partition, words) -> words.stream().map(StampWord::shortened).toList());
    return shorter;
  }

  private interface Exchange {
    void run() throws ExecutionException, InterruptedException;
  }

  private void attempt(Exchange exchange) {
    try {
      exchange.run();
    } catch (ExecutionException | InterruptedException | KafkaException e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: could not use the stamps in group " + group.name(),
          e);
    } finally {
      if (held.isEmpty()) {
        group.disconnect();
      }
    }
  }
}
