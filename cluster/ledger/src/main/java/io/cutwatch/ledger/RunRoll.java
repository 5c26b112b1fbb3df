package io.cutwatch.ledger;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.RollCall;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of a run's hosts to its {@link RollCall}s. Only a host that has a history in the run
 * has its wall clock checked, so the answers of the others are dated by the call. The fields are a
 * stored format.
 */
final class RunRoll {
  private static final class Answer {
    long call;
    long throughMicros = Long.MIN_VALUE;
    final Map<Long, Long> lengths = new TreeMap<>();

    /** On the host's monotonic clock, if its wall clock is not checked. */
    @Nullable Long uptimeMicros;
  }

  /** By the host's name, and then by its spool. */
  private final Map<String, Map<Long, Answer>> answers = new TreeMap<>();

  private long number;

  /** A checked clock had shown this before the latest call. */
  private long calledAfterMicros = -Clocks.FOREVER;

  /** The latest call was made only to date the answers of unchecked hosts. */
  private boolean repeated;

  /** Also forgets the hosts that have gone, and the lengths that a list now shows. */
  void call(long wanted, @Nullable Long afterMicros, RunRecord run) {
    if (wanted > number) {
      if (afterMicros != null) {
        calledAfterMicros = Math.max(calledAfterMicros, afterMicros);
      }
      begin(wanted, run);
      repeated = false;
    }
    Set<HostId> hosts = Set.copyOf(run.awaitedHosts());
    answers.forEach(
        (name, spools) -> {
          spools.keySet().removeIf(spool -> !hosts.contains(new HostId(name, spool)));
          for (Answer answer : spools.values()) {
            answer.lengths.entrySet().removeIf(run::isListed);
          }
        });
    answers.values().removeIf(Map::isEmpty);
  }

  private void begin(long call, RunRecord run) {
    number = call;
    long reported = run.clocks == null ? -Clocks.FOREVER : run.clocks.latestWallMicros();
    calledAfterMicros =
        all()
            .filter(answer -> answer.uptimeMicros == null)
            .mapToLong(answer -> answer.throughMicros)
            .reduce(Math.max(calledAfterMicros, reported), Math::max);
  }

  private Stream<Answer> all() {
    return answers.values().stream().flatMap(spools -> spools.values().stream());
  }

  /** Whether it shows a checked clock at some time since the latest call. */
  boolean tellsTheTime(Command.AnswerRoll given) {
    return given.call() == number && given.complete() && !given.unchecked();
  }

  void take(Command.AnswerRoll given, RunRecord run) {
    List<HistoryLength> lengths = HistoryLength.unpack(given.lengths());
    Answer answer =
        answers
            .computeIfAbsent(given.host(), name -> new TreeMap<>())
            .computeIfAbsent(given.spool(), spool -> new Answer());
    lengths.stream()
        .filter(each -> !run.isForgotten(each.history()))
        .forEach(each -> answer.lengths.merge(each.history(), each.confirmed(), Math::max));
    if (!given.complete()) {
      return;
    }
    if (!given.unchecked()) {
      answer.uptimeMicros = null;
      answer.throughMicros = Math.max(answer.throughMicros, given.throughMicros());
    } else if (given.call() == number && answer.call < number) {
      dateByTheCall(answer, given.throughMicros());
    }
    answer.call = Math.max(answer.call, given.call());
    if (!repeated
        && all().anyMatch(each -> each.uptimeMicros != null)
        && toRollCall(run.awaitedHosts()).silentHosts().isEmpty()) {
      begin(number + 1, run);
      repeated = true;
    }
  }

  private void dateByTheCall(Answer answer, long uptimeMicros) {
    // With no checked clock left in the run, only this can show that time passes.
    if (answer.uptimeMicros != null && all().allMatch(each -> each.uptimeMicros != null)) {
      answer.throughMicros += Math.max(0, uptimeMicros - answer.uptimeMicros);
    }
    answer.uptimeMicros = uptimeMicros;
    answer.throughMicros = Math.max(answer.throughMicros, calledAfterMicros);
  }

  RollCall toRollCall(List<HostId> hosts) {
    List<HostId> silent = new ArrayList<>();
    long throughMicros = Long.MAX_VALUE;
    Map<Long, Long> lengths = new HashMap<>();
    for (HostId host : hosts) {
      Answer answer =
          answers.getOrDefault(host.name(), Map.of()).getOrDefault(host.spool(), new Answer());
      if (answer.call < number) {
        silent.add(host);
      }
      throughMicros = Math.min(throughMicros, answer.throughMicros);
      lengths.putAll(answer.lengths);
    }
    return new RollCall(number, HostId.names(silent), throughMicros, lengths);
  }
}
