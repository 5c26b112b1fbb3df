package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.probe.StampKind;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads logs that other people's programs wrote, from the directory in {@code -Dshiviz.logs}. */
@EnabledIfSystemProperty(named = "shiviz.logs", matches = ".+")
class PublicLogsTest {
  private static final String THEN_CLOCK = "(?<event>.*)\\n(?<host>\\S*) (?<clock>{.*})";
  private static final Map<String, String> EXPRESSIONS =
      Map.of(
          "text first",
          THEN_CLOCK,
          "akka",
          "\\[akka://\\w+/user/(?<host>\\w+)\\] (?<clock>.*}) (?<event>.*)",
          "tla",
          "<(?<event>\\w*) .*>\\n.*Host = (?<host>.*)\\n.*Clock = \"(?<clock>.*)\"\\n.*active");

  @ParameterizedTest
  @CsvSource({
    "govector-rpc, , , 2, 10",
    "chord, , , 8, 1235",
    "records-fs, , , 3, 6143",
    "chain-kvs, , , 7, 12567",
    "paxos, , , 12, 3798",
    "simpledb, text first, , 5, 509",
    "voldemort, text first, , 20, 864",
    "reliable-broadcast, akka, , 4, 116",
    "wiredtiger-fslock, text first, , 30, 2001",
    "wiredtiger-shared-var, , , 4, 5000",
    "ewd998, tla, 1, 7, 77",
    "ewd998, tla, 2, 5, 248",
    "ewd998, tla, 3, 7, 665",
    "facebook-multiple, text first, 1, 4, 47",
    "facebook-multiple, text first, Execution #2, 4, 41",
    "multiple-comparison, text first, 1, 2, 8",
    "multiple-comparison, text first, 5, 2, 8"
  })
  void readsEveryEvent(
      String name, @Nullable String expression, @Nullable String execution, int hosts, int events) {
    Checked checked = check(name, expression, execution);
    assertThat(checked.log.eventCount()).isEqualTo(events);
    assertThat(checked.log.trace().roster()).hasSize(hosts);
    assertThat(checked.detections).hasSize(hosts);
    assertThat(checked.gaps).isEmpty();
  }

  @Test
  void refusesClocksThatGoBack() {
    assertThatThrownBy(() -> check("xtrace-ls", null, null))
        .hasMessageContaining("xtrace-ls.log:215: not a vector clock");
  }

  private static Checked check(
      String name, @Nullable String expression, @Nullable String execution) {
    LogText text = LogText.read(Path.of(System.getProperty("shiviz.logs"), name + ".log"));
    LogFormat format =
        Checked.format(
            expression == null ? null : EXPRESSIONS.get(expression),
            execution == null ? null : "^=== (?<trace>.*) ===$",
            execution,
            null);
    return new Checked(List.of(text), format, "f: {raise: ^}", "f@$p", StampKind.DIRECT);
  }
}
