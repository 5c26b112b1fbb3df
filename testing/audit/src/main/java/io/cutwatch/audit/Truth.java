package io.cutwatch.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;

/** What really happened, from the application's diaries, and the oracle's answers about it. */
final class Truth {
  /**
   * What one {@link Life} wrote.
   *
   * @param unreadable the lives whose stamps its probe cannot read
   */
  record Diary(String identity, String life, Path file, Set<String> unreadable) {}

  /** No watch names this flag. A change stands for a damaged stamp, which is an event too. */
  private static final FlagId DAMAGE = new FlagId("damage", null);

  /** Lowering a flag that is never raised shows the process alive, and is no event. */
  private static final Step.Op ALIVE = new Step.SetFlag(new FlagId("alive", null), false);

  private static final FlagId OTHER_CHANGES = new FlagId("gauge-others", null);

  private record Line(String note, Step step) {}

  private final List<Step> steps = new ArrayList<>();
  private final Map<String, Integer> stepByNote = new HashMap<>();
  private final Map<String, List<Answer>> answers = new LinkedHashMap<>();
  private final Map<String, Tally> tallies = new LinkedHashMap<>();
  private final LongStream.Builder calls = LongStream.builder();
  private final long[] callNanos;
  private long lastAppearanceMicros;

  /** A watch that was re-armed is given once for each arming. */
  Truth(List<Diary> diaries, List<Watch> watches) throws IOException {
    Map<String, Queue<Line>> histories = new LinkedHashMap<>();
    for (Diary diary : diaries) {
      read(diary, histories.computeIfAbsent(diary.identity(), first -> new ArrayDeque<>()));
    }
    callNanos = calls.build().sorted().toArray();
    interleave(histories);
    List<String> identities = List.copyOf(histories.keySet());
    List<Watch> variants =
        watches.stream()
            .filter(watch -> !PaymentWatches.has(watch))
            .flatMap(watch -> Watches.variants(watch, identities).stream())
            .filter(variant -> variant.isValidFor(identities))
            .toList();
    answer(steps, variants);
    List<Watch> onPayments = watches.stream().filter(PaymentWatches::has).toList();
    if (!onPayments.isEmpty()) {
      answer(stepsAbout(PaymentWatches.FLAGS), onPayments);
    }
  }

  private void answer(List<Step> execution, List<Watch> watches) {
    List<Watch> others = new ArrayList<>();
    for (Watch watch : watches) {
      if (!watch.hasHolds() && watch.terms().stream().anyMatch(term -> term.atLeast() > 0)) {
        tallies.put(watch.name(), Tally.OfProcesses.of(new Scenario(execution, List.of()), watch));
      } else {
        others.add(watch);
      }
    }
    for (Answer answer : Oracle.answers(new Scenario(execution, others)).values()) {
      String watch = Life.nameOf(answer.watch().name());
      if (answer.watch().hasHolds()) {
        tallies.put(watch, new Tally.OfHolds(answer));
      } else {
        answers.computeIfAbsent(watch, first -> new ArrayList<>()).add(answer);
      }
    }
  }

  /**
   * The oracle tries every key of every flag. So this makes each change of another flag a change of
   * one gauge, which keeps all positions and clocks.
   */
  private List<Step> stepsAbout(Set<String> flags) {
    Map<String, Set<FlagId>> raised = new HashMap<>();
    List<Step> kept = new ArrayList<>();
    for (Step step : steps) {
      Set<FlagId> up = raised.computeIfAbsent(step.process(), first -> new HashSet<>());
      Step.Op op = step.op();
      if (op instanceof Step.Restart) {
        up.clear();
      } else if (op instanceof Step.SetFlag set && !flags.contains(set.flag().name())) {
        boolean changes = set.value() ? up.add(set.flag()) : up.remove(set.flag());
        op = changes ? new Step.SetFlag(OTHER_CHANGES, true, kept.size()) : ALIVE;
      }
      kept.add(new Step(step.process(), op, step.wallMicros()));
    }
    return kept;
  }

  /** The watches that count, which {@link #answers} leaves out. */
  Map<String, Tally> tallies() {
    return tallies;
  }

  /** By watch, an answer for each of its {@link Watches#variants}. */
  Map<String, List<Answer>> answers() {
    return answers;
  }

  /** When the arming that this answer is about gave way to the next. */
  long disarmedMicros(Answer answer) {
    long armed = armedMicros(answer);
    return answers.getOrDefault(Life.nameOf(answer.watch().name()), List.of()).stream()
        .mapToLong(Truth::armedMicros)
        .filter(next -> next > armed)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long armedMicros(Answer answer) {
    return requireNonNullElse(answer.watch().sinceMicros(), 0L);
  }

  int stepOf(String note) {
    return requireNonNull(stepByNote.get(note), () -> "no event has the note " + note);
  }

  Step step(String note) {
    return steps.get(stepOf(note));
  }

  /** When the last process to start made its first call. */
  long lastAppearanceMicros() {
    return lastAppearanceMicros;
  }

  long messages() {
    return steps.stream().filter(step -> step.op() instanceof Step.Receive).count();
  }

  /** How long each probe call took, shortest first. */
  long[] callNanos() {
    return callNanos;
  }

  private void read(Diary diary, Queue<Line> history) throws IOException {
    int number = 0;
    boolean damage = false;
    for (String line : Files.readAllLines(diary.file())) {
      String[] words = line.split(" ", -1);
      long micros = Long.parseLong(words[0]);
      if (number == 0 && !history.isEmpty()) {
        history.add(new Line("", new Step(diary.identity(), new Step.Restart(), micros)));
      } else if (number == 0) {
        lastAppearanceMicros = Math.max(lastAppearanceMicros, micros);
      }
      Step.Op op =
          switch (words[1]) {
            case "send" -> new Step.Send(words[2]);
            case "recv", "garbled" -> new Step.Receive(words[2]);
            case "alive" -> ALIVE;
            case "mark" -> new Step.SetFlag(new FlagId(words[2], words[3]), true, 1);
            default ->
                new Step.SetFlag(
                    new FlagId(words[2], words[3].equals("-") ? null : words[3]),
                    Boolean.parseBoolean(words[4]),
                    words.length > 6 ? Long.parseLong(words[5]) : 0);
          };
      String note = op instanceof Step.SetFlag ? diary.life() + ":" + number : "";
      history.add(new Line(note, new Step(diary.identity(), op, micros)));
      number++;
      if (words[1].equals("mark")) {
        var end = new Step.SetFlag(new FlagId(words[2], words[3]), false, 1);
        history.add(new Line("", new Step(diary.identity(), end, micros)));
      }
      if (words[1].equals("garbled")
          || (words[1].equals("recv") && diary.unreadable().contains(words[2].split(":", -1)[0]))) {
        damage = !damage;
        history.add(
            new Line("", new Step(diary.identity(), new Step.SetFlag(DAMAGE, damage), micros)));
      }
      calls.add(Long.parseLong(words[words.length - 1]));
    }
  }

  /** Orders the steps by their messages alone, since wall clocks prove nothing. */
  private void interleave(Map<String, Queue<Line>> histories) {
    // The application receives a message at most once.
    Set<String> inFlight = new HashSet<>();
    while (histories.values().stream().anyMatch(history -> !history.isEmpty())) {
      int before = steps.size();
      for (Queue<Line> history : histories.values()) {
        while (!history.isEmpty()
            && !(history.element().step().op() instanceof Step.Receive receive
                && !inFlight.remove(receive.message()))) {
          Line line = history.remove();
          if (line.step().op() instanceof Step.Send send) {
            inFlight.add(send.message());
          } else if (!line.note().isEmpty()) {
            stepByNote.put(line.note(), steps.size());
          }
          steps.add(line.step());
        }
      }
      if (steps.size() == before) {
        throw new IllegalStateException("a diary has a receive with no send");
      }
    }
  }
}
