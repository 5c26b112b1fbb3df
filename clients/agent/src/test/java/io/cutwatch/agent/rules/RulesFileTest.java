package io.cutwatch.agent.rules;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RulesFileTest {
  private static final String WHOLE =
      """
      ports: [2888, 5701 - 5703]
      notices-per-second: 50
      rules:
        - raise: 007
          return: a.B$C.run( int,String[] )
          key: [$1, no]
          if: [$result, $this.state() != 'x y']
        - {gauge: n, write: a.B.n, value: $value}
      """;

  @Test
  void readsRulesAndPorts() {
    Rules rules = RulesFile.parse(WHOLE, "f");
    assertThat(rules.ports().stream()).containsExactly(2888, 5701, 5702, 5703);
    assertThat(rules.noticesPerSecond()).isEqualTo(50);
    assertThat(rules.rules()).extracting(Rule::place).containsExactly("f:4", "f:8");
    assertThat(rules.rules())
        .extracting(Rule::toString)
        .containsExactly(
            "raise 007[$1, no], return a.B$C.run(int, String[]),"
                + " if [$result == true, $this.state() != x y]",
            "gauge n = $value, write a.B.n");
  }

  @Test
  void aFileThatWindowsSavedIsTheSame(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("f"), WHOLE.replace("\n", "\r\n"), UTF_16);
    assertThat(RulesFile.read(file)).isEqualTo(RulesFile.parse(WHOLE, file.toString()));
  }

  /** A semicolon stands for the end of a line. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "# nothing"                                      | f:1: there are no rules and no ports
          ports: 1;port: 2                                 | f:2: expected a map with `rules`
          ports: 1;ports: 2                                | f:2: `ports` is given twice
          ports: 2888, 3888                                | f:1: expected ports such as
          ports: [0]                                       | f:1: expected ports such as
          ports: 9-65536                                   | f:1: expected ports such as
          ports: 9-8                                       | f:1: expected ports such as
          ports:                                           | f:1: `ports` has no value
          ports: 1;notices-per-second: 0                   | f:2: expected a number from 1
          rules: none                                      | f:1: expected a list of rules
          rules:;- raise                                   | f:2: expected a list of rules
          rules:;- raise: f;  entry: [a.B.c                | f:3: not valid YAML
          rules:;- raise: f                                | f:2: a rule needs exactly one of entry,
          rules:;- entry: a.B.c                            | f:2: a rule needs exactly one of raise,
          rules:;- raise: f;  entry: a.B.c;  raise: g      | f:4: this rule has `raise` twice
          rules:;- raise: [f, g];  entry: a.B.c            | f:2: `raise` takes one value
          rules:;- raise: f;  entry: run                   | f:3: expected a class and its member
          rules:;- raise: f;  write: a.B.c()               | f:3: `write` takes a field
          rules:;- raise: f;  entry: a.B.new               | f:3: a constructor can have rules only
          rules:;- raise: f;  entry: java.lang.Thread.run  | f:3: java.lang.Thread is of the JDK
          rules:;- raise: f;  during: a.B.c                | f:3: only a `hold` can last
          rules:;- gauge: f;  entry: a.B.c                 | f:2: a `gauge` needs a `value`
          rules:;- gauge: f;  entry: a.B.c;  value: 1.5    | f:4: expected a whole number
          rules:;- raise: f;  entry: a.B.c;  key: $0       | f:4: `$0` is no path
          rules:;- raise: f;  entry: a.B.c;  key: this.id  | f:4: `this.id` is no path
          rules:;- raise: f;  entry: a.B.c;  key: $1.at(2) | f:4: `$1.at(2)` is no path
          rules:;- raise: f;  entry: a.B.c;  key: $result  | f:4: a rule with `entry` has no $result
          rules:;- raise: f;  write: a.B.c;  if: $1        | f:4: a rule with `write` has no $1
          rules:;- raise: f;  entry: a.B.c;  if: $1 = 2    | f:4: expected a test such as
          rules:;- raise: f;  entry: a.B.c;  if: $1 && $2  | f:4: expected a test such as
          rules:;- raise: f;  entry: a.B.c;  if: $1 < big  | f:4: expected a whole number
          rules:;- raise: f;  entry: a.B.c;  if: !$1       | f:4: YAML takes a leading ! as a tag
          rules:;- hold: f;  entry: a.B.c                  | f:2: it needs another rule with `release: f`
          rules:;- {raise: f, entry: a.B.c};- {lower: g, exit: a.B.c} | f:3: it needs another rule with `raise: g`
          rules:;- {raise: f, entry: a.B.c};- {lower: f, exit: a.B.c, key: $1} | f:3: its key must have as many parts
          """)
  void aMistakeIsNamedWithItsLine(String yaml, String message) {
    assertThatThrownBy(() -> RulesFile.parse(yaml.replace(';', '\n'), "f"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(message);
  }
}
