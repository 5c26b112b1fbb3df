package io.cutwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows the judge detections of holds, counts, gauges and keys with parts, with one lie. */
class PaymentsJudgeTest {
  /** The second line is no event. The second hold follows the end of the first. */
  private static final String DIARY_A =
      """
      10 set busy - true 1
      11 set busy - true 1
      12 set permit p true 1 1
      13 set permit p false 1 1
      14 set permit p true 1 1
      15 set gauge-term p true 3 1
      16 set writing p,1 true 1
      17 mark settled p 1
      """;

  private static final String DIARY_B =
      """
      20 set permit p true 1 1
      21 set gauge-term p true 2 1
      22 set wrote p,2 true 1
      23 mark settled p 1
      24 mark settled p 1
      """;

  private static final String DETECTIONS =
      """
      [{"watch":"two-holds","bindings":{"k":"p"},"cut":[
        {"process":"app-a","interval":1,"from":2,"until":3,"clock":{"app-a":2},"hold":{"flag":"permit[p]"}},
        {"process":"app-b","interval":1,"from":1,"until":2,"open":true,"clock":{"app-b":1},"hold":{"flag":"permit[p]"}}]},
       {"watch":"settled-twice","bindings":{"k":"p"},"cut":[
        {"process":"app-a","interval":1,"from":7,"until":9,"open":true,"clock":{"app-a":7},"hold":{"flag":"settled[p]"}},
        {"process":"app-b","interval":1,"from":4,"until":8,"open":true,"clock":{"app-b":4},"hold":{"flag":"settled[p]"}}]},
       {"watch":"no-quorum","bindings":{"k":"p"},"cut":[
        {"process":"app-b","interval":1,"until":5,"clock":{"app-b":4}}]},
       {"watch":"newer-term","bindings":{"k":"p","a":"app-a","b":"app-b"},"cut":[
        {"process":"app-a","interval":1,"until":6,"open":true,"clock":{"app-a":5},"note":"A:5","values":{"gauge-term[p]":3}},
        {"process":"app-b","interval":1,"until":3,"open":true,"clock":{"app-b":2}}]},
       {"watch":"stale-write","bindings":{"k":"p","x":"1","y":"2","a":"app-a","b":"app-b"},"cut":[
        {"process":"app-a","interval":1,"until":7,"open":true,"clock":{"app-a":6}},
        {"process":"app-b","interval":1,"until":4,"open":true,"clock":{"app-b":3}}]}]
      """;

  @TempDir Path directory;

  @Test
  void trueDetectionsBreakNoPromise() throws IOException {
    assertThat(breaches(DETECTIONS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2,"until":3,"clock":{"app-a":2} | 4,"until":5,"open":true,"clock":{"app-a":4},"interval":2 | EARLIEST_CUT
          1,"until":5,"clock":{"app-b":4} | 2,"until":7,"clock":{"app-b":6} | EARLIEST_CUT
          {"app-a":7}   | {"app-a":7,"app-b":1} | EARLIEST_CUT
          settled-twice | booked-twice          | NO_FALSE_ALARM
          settled-twice | booked-twice          | NEVER_DROPPED
          no-quorum     | two-holds             | NEVER_DROPPED
          no-quorum     | two-holds             | EACH_ONCE
          [p]":3        | [p]":4                | PROOF_HOLDS
          "y":"2"       | "y":"3"               | NO_FALSE_ALARM
          """)
  void aLieIsCaught(String truth, String lie, String promise) throws IOException {
    assertThat(breaches(DETECTIONS.replace(truth, lie))).anyMatch(text -> text.startsWith(promise));
  }

  private List<String> breaches(String shown) throws IOException {
    List<Truth.Diary> diaries = List.of(diary("app-a", "A", DIARY_A), diary("app-b", "B", DIARY_B));
    var truth =
        new Truth(
            diaries,
            PaymentWatches.LIVE.stream()
                .filter(watch -> watch.isValidFor(List.of("app-a", "app-b")))
                .toList());
    var findings = new Findings();
    var detections = new Detections(truth, new Expectations(), findings);
    for (JsonNode detection : Http.JSON.readTree(shown)) {
      detections.judge(detection, 30);
    }
    detections.requireAllFound();
    return findings.breaches(true);
  }

  private Truth.Diary diary(String identity, String life, String text) throws IOException {
    Path file = Files.writeString(directory.resolve(life), text);
    return new Truth.Diary(identity, life, file, Set.of());
  }
}
