package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KnownBindings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** {@code known} goes by the oracle's instances, as the checker does. */
class KnownTest {
  private static final int MOST_TRIED = 12;

  @Test
  void anEntryCoversJustTheInstanceOfItsBinding() {
    Seeds.check(Shape.SMALL, 300, (scenario, seed) -> agreesWithOracle(scenario));
  }

  @Test
  void alsoWithComparisonsInSeveralSpellings() {
    Seeds.check(
        100,
        seed ->
            Scenarios.generate(Scenarios.WITH_SYNONYMS + seed % Scenarios.WITH_TOKENS, Shape.SMALL),
        (scenario, seed) -> agreesWithOracle(scenario));
  }

  private static void agreesWithOracle(Scenario scenario) {
    Map<String, Answer> answers = Oracle.answers(scenario);
    for (WatchSpec watch : Judge.watches(scenario)) {
      Condition condition = ConditionParser.parse(watch.condition());
      List<Match> matches = some(answers.get(watch.name()).matches());
      for (Match listed : matches) {
        for (Map<String, String> entry : some(listed.bindings())) {
          if (entry.values().stream().anyMatch(value -> value.contains("*"))) {
            continue; // In an entry, that is a glob.
          }
          var known = new KnownBindings(condition, List.of(entry));
          for (Match found : matches) {
            assertThat(known.covers(detectionOf(found)))
                .as("%s covers %s of %s", entry, found, watch.condition())
                .isEqualTo(found.equals(listed));
          }
        }
      }
    }
  }

  private static <T> List<T> some(List<T> all) {
    return all.stream().limit(MOST_TRIED).toList();
  }

  private static Detection detectionOf(Match match) {
    List<CutEntry> cut =
        match.cut().keySet().stream()
            .map(
                name ->
                    new CutEntry(
                        name, "00ab", 1, 1, 2, Map.of(), false, false, false, null, null, null, 0))
            .toList();
    return new Detection("w", "", match.bindings().get(0), cut, null, null, List.of());
  }
}
