package io.cutwatch.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is known, and what counts as the same detection in another run. */
class BindingsTest {
  private static final String PAIR = "lock[$k]@$a AND lock[$k]@$b";

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          lock[$k]@$a AND lock[$k]@$b => [{k: 17}] => true
          lock[$k]@$a AND lock[$k]@$b => [{k: 017}] => false
          lock[$k]@$a AND lock[$k]@$b => [{k: 2}, {$k: 1*}] => true
          lock[$k]@$a AND lock[$k]@$b => [{a: west, b: east}] => true
          lock[$k]@$a AND lock[$k]@$b => [{a: west, b: west}] => false
          lock[$k]@$a AND lock[$k]@$b => [{k: east}] => false
          lock[$k]@$a AND lock[$k]@$b => [{k: 17, a: north}] => false
          lock[$k]@$a AND lock[$k]@$b => [{}] => true
          lock[$k]@$a AND lock[$k]@$b => [] => false
          lock[$k]@$a AND lock[$j]@$b AND $k < $j => [{a: west}] => false
          lock[$k,$j]@$a AND lock[$k,$j]@$b => [{a: west, j: 18}] => true
          read[$k]@$a AND write[$k]@$b => [{a: west}] => false
          read[$k]@$a AND write[$k]@$b => [{a: east}] => true
          lock[$k]@$a AND lock[$j]@$b => [{a: west, k: 18}] => true
          lock[$k]@$a AND lock[$j]@$b => [{a: west, k: 17}] => false
          up@$a AND up@$b AND $a IN e* => [{b: e*}] => false
          up@$a AND up@$b AND $a IN *st => [{b: e*}] => true
          up@$a AND up@$b AND $a != west => [{b: east}] => false
          f[$k]@$a AND f[$k]@$b AND g[$j]@east AND $j != $b => [{b: east}] => true
          f[$k]@$a AND f[$j]@$b AND $k < $j + 5 => [{a: west, k: 18}] => true
          term@$a = term@$b AND up@$a AND up@$b => [{a: west, b: east}] => true
          term@$a != term@$b => [{a: west}] => true
          term@$a = term@$b + 1 => [{a: west}] => false
          term@$a < term@$b => [{a: west}] => false
          term@$a = round@$b => [{a: west}] => false
          size[$k,$j]@$a = size[$j,$k]@$a => [{k: 18, j: 17}] => true
          up@east AND up@north AND up@$a => [{a: north}] => true
          f[$k]@$a AND ALL f[$j]@e* => [{k: 18, j: 17}] => true
          up@north AND up@$a => [{a: north}] => false
          """)
  void anEntryMayExchangeOnlyVariablesThatGiveTheSameTerms(
      String when, String known, boolean covered) {
    Watch watch = WatchesFile.parse("w:\n  when: " + when + "\n  known: " + known, "w").get(0);

    assertThat(
            KnownBindings.of(watch.spec(), watch.condition())
                .covers(found("w", "17", "east", "west")))
        .isEqualTo(covered);
  }

  /** Trying the orders of the variables one by one would take 11! steps. */
  @Test
  void manyInterchangeableVariablesAreMatchedInAnyOrder() {
    Map<String, String> bindings = new TreeMap<>();
    Map<String, String> entry = new TreeMap<>();
    for (char variable = 'a'; variable <= 'l'; variable++) {
      bindings.put(String.valueOf(variable), "client-" + variable);
      entry.put(String.valueOf(variable), "client-*");
    }
    Condition condition =
        ConditionParser.parse("permit@$" + String.join(" AND permit@$", bindings.keySet()));
    var found = new Detection("w", "", bindings, List.of(), null, null, List.of());

    entry.put("l", "client-a");
    assertThat(new KnownBindings(condition, List.of(entry)).covers(found)).isTrue();
    entry.put("k", "client-a");
    assertThat(new KnownBindings(condition, List.of(entry)).covers(found)).isFalse();
  }

  @Test
  void anIdDependsOnlyOnTheWatchsNameAndItsBoundTerms() {
    String id = id(PAIR, found("w", "17", "east", "west"));

    assertThat(id).as("users keep it in baselines").isEqualTo("9f06f0770550ca5a");
    assertThat(id(PAIR, found("w", "17", "west", "east"))).isEqualTo(id);
    assertThat(id(PAIR, found("w", "17", "east#00ab", "west"))).isEqualTo(id);
    assertThat(id(PAIR + " WITHIN 1s", found("w", "17", "east", "west"))).isEqualTo(id);
    assertThat(id(PAIR, found("w", "18", "east", "west"))).isNotEqualTo(id);
    assertThat(id(PAIR, found("v", "17", "east", "west"))).isNotEqualTo(id);
    String roles = "\"$b \\\"\"[$k]@$a AND write[$k]@$b";
    assertThat(id(roles, found("w", "17", "east", "west")))
        .isNotEqualTo(id(roles, found("w", "17", "west", "east")));
  }

  private static String id(String condition, Detection found) {
    return new StableIds(ConditionParser.parse(condition)).of(found);
  }

  private static Detection found(String watch, String key, String a, String b) {
    var first =
        new CutEntry(a, "00ab", 1, 1, 2, Map.of(), false, false, false, null, null, null, 0);
    return new Detection(
        watch,
        "",
        Map.of("k", key, "j", "18", "a", a, "b", b),
        List.of(first),
        null,
        null,
        List.of());
  }
}
