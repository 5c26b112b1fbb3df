package io.cutwatch.ledger;

import io.cutwatch.model.RollCall;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The answers of a run's hosts to its {@link RollCall}s. The fields are a stored format. */
final class RunRoll {
  private static final class Answer {
    long call;
    long throughMicros = Long.MIN_VALUE;
    final Map<Long, Long> lengths = new TreeMap<>();
  }

  /** By the host's name, and then by its spool. */
  private final Map<String, Map<Long, Answer>> answers = new TreeMap<>();

  private long number;

  /** Also forgets the hosts that have gone, and the lengths that a list now shows. */
  void call(long wanted, RunRecord run) {
    number = Math.max(number, wanted);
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

  void take(Command.AnswerRoll given) {
    List<HistoryLength> lengths = HistoryLength.unpack(given.lengths());
    Answer answer =
        answers
            .computeIfAbsent(given.host(), name -> new TreeMap<>())
            .computeIfAbsent(given.spool(), spool -> new Answer());
    lengths.forEach(each -> answer.lengths.merge(each.history(), each.confirmed(), Math::max));
    if (given.complete()) {
      answer.call = Math.max(answer.call, given.call());
      answer.throughMicros = Math.max(answer.throughMicros, given.throughMicros());
    }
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
