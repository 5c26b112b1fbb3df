package io.cutwatch.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.oracle.Watch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A judge that passes everything would prove nothing, so this shows it records with one lie. */
class JudgeTest {
  /**
   * Key 1 is handed over properly. Both hold key 2 with no message between, and a does so twice.
   */
  private static final String DIARY_A =
      """
      10 set lock 1 true 1
      11 set lock 1 false 1
      12 send m 1
      13 set lock 2 true 1
      14 set lock 2 false 1
      15 set lock 2 true 1
      """;

  private static final String DIARY_B =
      """
      20 recv m 1
      21 set lock 1 true 1
      22 set lock 2 true 1
      """;

  private static final String DETECTION =
      """
      {"sequence":1,"watch":"double-lock","bindings":{"k":"2","a":"a","b":"b"},"cut":[\
      {"process":"a","interval":1,"until":4,"clock":{"a":3},"note":"A:3"},\
      {"process":"b","interval":1,"until":3,"open":true,"clock":{"a":2,"b":2},"note":"B:2"}]}""";

  private static final String LATE =
      DETECTION.replace("double-lock", "late-lock").replace("\"sequence\":1", "\"sequence\":2");

  private static final String RECORD =
      String.join(
          "\n",
          entry("stream", 30, DETECTION),
          entry("report", 40, "{\"last_sequence\":1,\"watches\":[" + watch("incomplete") + "]}"),
          entry("final", 60, "[" + DETECTION + "," + LATE + "]"));

  @TempDir Path directory;

  @Test
  void aTrueRecordBreaksNoPromiseAboutDetections() throws IOException {
    assertThat(breaches(RECORD)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "k":"2"                      | "k":"1"                      | NO_FALSE_ALARM
          "interval":1,"until":4       | "interval":2,"until":6       | EARLIEST_CUT
          "clock":{"a":2,              | "clock":{"a":4,              | PROOF_HOLDS
          late-lock                    | double-lock                  | EACH_ONCE
          late-lock                    | double-lock                  | NEVER_DROPPED
          [{"sequence":1,              | [{"sequence":1,"changed":1,  | NEVER_CHANGED_OR_RETRACTED
          "last_sequence":1            | "last_sequence":3            | NEVER_CHANGED_OR_RETRACTED
          "last_sequence":1            | "last_sequence":0            | NO_STALE_ANSWER
          incomplete                   | never-held                   | NEVER_HELD_ONLY_IF_WHOLE
          """)
  void aLieIsCaught(String truth, String lie, String promise) throws IOException {
    assertThat(breaches(RECORD.replace(truth, lie))).anyMatch(text -> text.startsWith(promise));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "open":true           | "open":true,"exited":true     |
          "until":4             | "until":4,"open":true         | NEVER_CHANGED_OR_RETRACTED
          "note":"B:2"          | "note":"B:1"                  | NEVER_CHANGED_OR_RETRACTED
          "until":3,"open":true | "until":9,"open":true         | EARLIEST_CUT
          "until":3,"open":true | "until":3                     | EARLIEST_CUT
          "cut"                 | "overlapped_on_wall_clock":false,"cut" | PROOF_HOLDS
          """)
  void aFinalReportMayAddOnlyTrueEnds(String made, String reported, @Nullable String promise)
      throws IOException {
    List<String> breaches = breaches(RECORD + finalReport(70, DETECTION.replace(made, reported)));
    if (promise == null) {
      assertThat(breaches).isEmpty();
    } else {
      assertThat(breaches).anyMatch(text -> text.startsWith(promise));
    }
  }

  @Test
  void twoFinalReportsMustAddTheSameEnds() throws IOException {
    String exited = DETECTION.replace("\"open\":true", "\"open\":true,\"exited\":true");
    String seen = DETECTION.replace("\"open\":true", "\"open\":true,\"end_micros\":22");
    assertThat(breaches(RECORD + finalReport(70, seen) + finalReport(80, exited)))
        .anyMatch(text -> text.contains("different ends"));
  }

  @Test
  void aKnownIssueMustShowAndExcusesNothingElse() {
    var issue = new KnownIssue("why", Set.of(Findings.Promise.NEVER_DROPPED));
    assertThat(issue.surprises(List.of("NEVER_DROPPED x1"))).isEmpty();
    assertThat(issue.surprises(List.of())).hasSize(1);
    assertThat(issue.surprises(List.of("NEVER_DROPPED x1", "EACH_ONCE x1")))
        .containsExactly("EACH_ONCE x1");
  }

  @Test
  void oneLongStallIsCaught() throws IOException {
    String record = RECORD.replace("\"answeredMicros\":31", "\"answeredMicros\":1000023");
    assertThat(breaches(record)).anyMatch(text -> text.startsWith("NO_STALL"));
  }

  @Test
  void aGapThatNoFaultExplainsIsCaught() throws IOException {
    String record =
        RECORD.replace(
            "\"verdict\"", "\"gaps\":[{\"process\":\"a\",\"reason\":\"x\"}],\"verdict\"");
    assertThat(breaches(record)).anyMatch(text -> text.startsWith("GAPS_NAMED"));
  }

  /** The match begins at 22. An arming from 15 is due one with the second interval of a. */
  @ParameterizedTest
  @CsvSource({"23, ''", "15, EACH_ONCE"})
  void aDetectionBelongsToTheArmingInWhichItBegan(long rearmedMicros, String promise)
      throws IOException {
    Watch rearmed = Watches.DOUBLE_LOCK.withLimits(null, null, false, rearmedMicros);
    List<String> breaches = breaches(RECORD, List.of(Watches.DOUBLE_LOCK, rearmed));
    if (promise.isEmpty()) {
      assertThat(breaches).isEmpty();
    } else {
      assertThat(breaches).anyMatch(text -> text.startsWith(promise));
      assertThat(breaches).anyMatch(text -> text.startsWith("NEVER_DROPPED"));
    }
  }

  @Test
  void aMatchBeyondTheWatchsLimitsIsAFalseAlarm() throws IOException {
    Watch alive = Watches.DOUBLE_LOCK.withLimits(0L, null, true, null);
    assertThat(breaches(RECORD, List.of(alive))).anyMatch(b -> b.startsWith("NO_FALSE_ALARM"));
  }

  private List<String> breaches(String record) throws IOException {
    return breaches(record, Watches.LIVE);
  }

  private List<String> breaches(String record, List<Watch> watches) throws IOException {
    Expectations expected = new Expectations();
    expected.wholeFromMicros = 50;
    Findings findings = new Findings();
    List<Watch> all = Stream.concat(watches.stream(), Watches.LATE.stream()).toList();
    Truth truth = new Truth(List.of(diary("a", "A", DIARY_A), diary("b", "B", DIARY_B)), all);
    new Judge(truth, expected, findings)
        .judge(Files.writeString(directory.resolve("record"), record), List.of("node"));
    // The record has no final report.
    return findings.breaches(true).stream().filter(b -> !b.startsWith("RIGHT_VERDICT")).toList();
  }

  private Truth.Diary diary(String identity, String life, String text) throws IOException {
    return new Truth.Diary(
        identity, life, Files.writeString(directory.resolve(life), text), Set.of());
  }

  private static String finalReport(long micros, String detection) {
    String report =
        """
        {"finished":true,"last_sequence":2,"watches":[{"verdict":"detected","detections":[%s]}]}"""
            .formatted(detection);
    return "\n" + entry("report", micros, report);
  }

  private static String watch(String verdict) {
    return "{\"name\":\"double-safe\",\"verdict\":\"" + verdict + "\"}";
  }

  private static String entry(String kind, long micros, String body) {
    return """
    {"kind":"%s","node":"node","askedMicros":%d,"answeredMicros":%d,"body":%s}"""
        .formatted(kind, micros, micros + 1, body);
  }
}
