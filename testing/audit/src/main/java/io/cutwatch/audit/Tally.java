package io.cutwatch.audit;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Claim;
import io.cutwatch.oracle.Counting;
import io.cutwatch.oracle.Counting.Choice;
import io.cutwatch.oracle.Holding;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The right answer to a watch that counts. A binding has one detection, which may be any of its
 * matches that no other precedes.
 */
interface Tally {
  /** At least one for each binding that has any. */
  List<Match> matches();

  /**
   * @throws AssertionError unless the cut is such a match, with true numbers and clocks
   */
  void confirm(Map<String, String> bindings, JsonNode cut);

  /** For {@code HOLDS} and {@code TWICE}. */
  record OfHolds(Answer answer) implements Tally {
    @Override
    public List<Match> matches() {
      return answer.matches();
    }

    @Override
    public void confirm(Map<String, String> bindings, JsonNode cut) {
      new Holding(answer.execution(), answer.watch())
          .confirm(bindings, cut.valueStream().map(OfHolds::entry).toList());
    }

    private static Holding.Entry entry(JsonNode entry) {
      Claim claim = Detections.claim(entry, Map.of());
      long from = entry.path("from").asLong();
      String flag = entry.at("/hold/flag").asText().replaceFirst("\\[.*", "");
      return new Holding.Entry(claim, from, flag, false);
    }
  }

  /** For {@code AT LEAST} and {@code AT MOST}. */
  record OfProcesses(Counting counting, List<Match> matches) implements Tally {
    static OfProcesses of(Scenario scenario, Watch watch) {
      List<Match> matches = new ArrayList<>();
      var counting =
          new Counting(
              scenario,
              watch,
              choices -> {
                Map<String, Answer> answers = Oracle.answers(choices);
                answers.values().forEach(answer -> matches.addAll(answer.matches()));
                return answers;
              });
      return new OfProcesses(counting, matches);
    }

    @Override
    public void confirm(Map<String, String> bindings, JsonNode cut) {
      List<Claim> claims = cut.valueStream().map(each -> Detections.claim(each, Map.of())).toList();
      Set<String> processes = claims.stream().map(Claim::process).collect(Collectors.toSet());
      List<Choice> choices = counting.choices(bindings);
      var fault = new AssertionError("no first match is on " + processes);
      // A process that another term names is in the cut whether or not it is counted.
      for (Choice choice : choices) {
        if (choice.match().cut().keySet().equals(processes)
            && choices.stream().noneMatch(other -> other.precedes(choice))) {
          try {
            choice.answer().confirm(bindings, claims);
            return;
          } catch (AssertionError wrong) {
            fault = wrong;
          }
        }
      }
      throw fault;
    }
  }
}
