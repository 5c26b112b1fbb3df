package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What `check` shows of a watch with CYCLE. */
class CheckRingsTest {
  private static final String DEADLOCK = "CYCLE waits[$from,$to]@* FOR 10s";

  @TempDir Path directory;

  /** Two servers take turns to raise the keys, and end a minute later. */
  private Outcome check(String watches, List<String> keys, Object... options) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String key : keys) {
      lines.add(
          "{\"p\":\"db-%d\",\"op\":\"set\",\"flag\":\"waits[%s]\",\"value\":true,\"t\":%d}"
              .formatted(lines.size() % 2, key, lines.size()));
    }
    List.of(0, 1).forEach(db -> lines.add("{\"p\":\"db-" + db + "\",\"op\":\"end\",\"t\":60000}"));
    List<Object> arguments = new ArrayList<>(List.of("check", "--watches"));
    arguments.add(Files.writeString(directory.resolve("watches.yaml"), watches));
    arguments.add(Files.write(directory.resolve("trace.jsonl"), lines));
    arguments.addAll(List.of(options));
    return Outcome.of(arguments.toArray());
  }

  @Test
  void aRingIsShownInItsOrderInTheReportTheExplanationAndThePage() throws IOException {
    Path page = directory.resolve("report.html");
    String watches = "stuck: " + DEADLOCK + "\never: CYCLE ONCE waits[$from,$to]@*";

    Outcome outcome = check(watches, List.of("b,c", "a,b", "c,a"), "--explain", "--html", page);

    assertThat(outcome.expect(1).out())
        .containsSubsequence("waits[a,b], arc 1", "waits[b,c], arc 1", "waits[c,a], arc 2")
        .contains("A ring of 3 arcs: a -> b -> c -> a.", "Each of its arcs was raised");
    assertThat(outcome.err()).isEmpty();
    assertThat(page).content().contains("A ring of 3 arcs", "<script");
  }

  @Test
  void anExplanationCountsAProcessWithTwoArcsOnce() throws IOException {
    Outcome outcome = check("stuck: " + DEADLOCK, List.of("b,c", "a,b", "c,a"), "--explain");

    assertThat(outcome.expect(1).out())
        .contains("The last that each had heard")
        .doesNotContain("of the cut's");
  }

  @Test
  void aBaselineAndAKnownEntryKnowARingWhicheverArcClosedIt() throws IOException {
    String first = check("w: " + DEADLOCK, List.of("a,b", "b,c", "c,a"), "--json").expect(1).out();
    Path baseline = Files.writeString(directory.resolve("first.json"), first);
    List<String> rotated = List.of("c,a", "a,b", "b,c", "b,x", "x,y", "y,x");

    JsonNode second = check("w: " + DEADLOCK, rotated, "--json", "--baseline", baseline).json();
    assertThat(second.get("baseline").findValuesAsText("gone_count")).containsOnly("0");
    assertThat(second.get("baseline").findValuesAsText("new_count")).containsOnly("1");

    String known = "w:\n  when: " + DEADLOCK + "\n  known:\n    - {from: a, to: b}\n";
    check(known, rotated.subList(0, 3)).expect(0);
    check(known, rotated).expect(1);
  }
}
