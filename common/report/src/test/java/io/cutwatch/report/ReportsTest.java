package io.cutwatch.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunError;
import io.cutwatch.model.TermCount;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;

class ReportsTest {
  private static final String HOSTILE = "<b>&]]>\u001b[2J\n\u202e\0";

  @Test
  void textTellsTheWholeStory() {
    assertThat(TextReport.of(report("term 5")))
        .isEqualTo(
            """
            two-leaders: DETECTED
              leader[$s]@$a AND leader[$s]@$b

              Detection 4: $s = 17
                process  interval  from       to                                         proof              note
                east     3         t=12.5 ms  t=14 ms (1.5 ms)                           heard 4 < until 9  term 5
                west     1         t=20 ms    open at exit, held at least until t=21 ms  heard 0 < until 5
                These could have held at once: none ended before another began.
                On the wall clock they did not overlap, but were 6 ms apart.
                Exited before its interval ended: west.
                Messages came with no stamp, so an ordering may be hidden: 2 to west.

              Showing 1 of 1,000,000 detections
                --after 4 shows the next, --limit shows more at once, and --json has them all.

            typo: incomplete
              leadr@east

              1 gap
                process   what is missing       state
                worker-7  history not finished  late
                End the process or close its probe, with its host's shipper running; in a trace, \
            give it an `end`. If its host is gone, run `cutwatch abandon RUN --history ID`.

              How often each term held
                term        held   hint
                leadr@east  never  did you mean leader?

            2 watches: 1 detected, 1 incomplete.
            """);
  }

  @Test
  void usersTextCannotControlATerminalOrAPage() {
    assertThat(TextReport.of(report(HOSTILE)))
        .containsPattern(
            Pattern.quote("<b>&]]>\\u001b[2J\n") + " {40,}" + Pattern.quote("\\u202e\\u0000\n"))
        .doesNotContainPattern("[\\p{Cc}\\p{Cf}&&[^\n]]");
    List<RunError> errors = List.of(new RunError(HOSTILE, HOSTILE));
    List<WatchReport> watches = report(HOSTILE).watches();
    assertThat(
            HtmlReport.of(
                new Report("nightly", true, true, 4, watches, List.of(), null, errors, false)))
        .contains("&lt;b&gt;&amp;")
        .doesNotContain("<b>");
  }

  @Test
  void junitXmlFailsADetectionAndErrsOnAGap() throws Exception {
    Element suite =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new InputSource(new StringReader(JunitXmlReport.of(report(HOSTILE)))))
            .getDocumentElement();
    assertThat(Stream.of("tests", "failures", "errors").map(suite::getAttribute))
        .containsExactly("2", "1", "1");
    assertThat(suite.getElementsByTagName("failure").item(0).getTextContent()).contains("<b>&]]>");
    assertThat(suite.getElementsByTagName("error").item(0).getTextContent()).contains("worker-7");
  }

  @Test
  void aWideCutIsSummarisedAndProvedByItsJoin() {
    List<CutEntry> cut =
        IntStream.range(0, 1_200)
            .mapToObj(
                i ->
                    new CutEntry(
                        "w" + i, "", 1, 0, 8, Map.of(), false, true, false, null, null, null, 0))
            .toList();
    Detection wide = new Detection("all", "", Map.of(), cut, Map.of("w0", 7L), null, List.of());
    assertThat(TextReport.of(new Reported(1, wide)))
        .contains("the start", "heard at most 7 < until 8", "and 1,188 more")
        .hasLineCount(16);
  }

  @Test
  void unitsReadNaturally() {
    assertThat(Units.time(1_893_846_600_000_123L)).isEqualTo("2030-01-05 12:30:00.000123Z");
    assertThat(Units.timeAfter(1_893_846_600_000_000L, 1_893_846_601_000_000L))
        .isEqualTo("12:30:01.000000Z");
    assertThat(Units.timeAfter(1_893_746_600_000_000L, 1_893_846_601_000_000L)).startsWith("2030");
    assertThat(Units.duration(150_000_000)).isEqualTo("2.5 min");
    assertThat(Units.bytes(3 << 19)).isEqualTo("1.5 MiB");
    assertThat(Units.count(2, "process")).isEqualTo("2 processes");
  }

  @Test
  void aMatchThatRestsOnADeadProcessNamesItAndWhileAlive() {
    List<CutEntry> cut =
        List.of(
            new CutEntry("east", "", 1, 1, 2, Map.of(), false, true, true, 10L, 20L, null, 0),
            new CutEntry("west", "", 1, 1, 2, Map.of(), false, true, true, 30L, 40L, null, 0));
    var detection = new Detection("two", "", Map.of(), cut, null, false, List.of());
    assertThat(TextReport.of(new Reported(1, detection)))
        .contains("WHILE ALIVE would rule out: east.");
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2, Messages came with no stamp",
    "false, 0, None had heard of another by a stamp",
    "false, 0, add `WITHIN 0ms`",
    "true, 2,",
    "true, 0,"
  })
  void aHiddenOrderingIsMentionedOnlyWhereItCouldUndoTheMatch(
      boolean overlapped, long unstamped, String warning) {
    var detection =
        new Detection("two", "", Map.of(), pair(false, unstamped), null, overlapped, List.of());
    String text = TextReport.of(new Reported(1, detection));

    assertThat(text.lines().filter(line -> line.contains("an ordering")))
        .hasSize(warning == null ? 0 : 1)
        .allMatch(line -> line.contains(warning));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlainWatchsDetectionNamesABreachIfTheClocksMayHaveProvedIt(boolean afterADoubt) {
    var detection = new Detection("two", "", Map.of(), pair(afterADoubt, 0), null, true, List.of());
    List<Clocks.Breach> breaches = List.of(new Clocks.Breach(0, 100, "far is fast"));
    var watch =
        new WatchReport(
            "two",
            "up@east AND up@west",
            null,
            Verdict.DETECTED,
            List.of(),
            List.of(),
            0,
            breaches,
            1,
            List.of());
    Reported shown = watch.showing(List.of(new Reported(1, detection))).detections().get(0);

    assertThat(TextReport.of(shown).contains("far is fast")).isEqualTo(afterADoubt);
  }

  private static List<CutEntry> pair(boolean bound, long unstamped) {
    return Stream.of("east", "west")
        .map(
            p ->
                new CutEntry(
                    p, "", 1, 1, 2, Map.of(p, 1L), bound, false, false, 10L, 20L, null, unstamped))
        .toList();
  }

  private static Report report(String note) {
    List<CutEntry> cut =
        List.of(
            new CutEntry(
                "east",
                "",
                3,
                7,
                9,
                Map.of("east", 7L),
                false,
                false,
                false,
                12_500L,
                14_000L,
                note,
                0),
            new CutEntry(
                "west",
                "",
                1,
                3,
                5,
                Map.of("east", 4L, "west", 3L),
                false,
                true,
                true,
                20_000L,
                21_000L,
                null,
                2));
    Detection detection =
        new Detection("two-leaders", "", Map.of("s", "17"), cut, null, false, List.of());
    WatchReport detected =
        new WatchReport(
            "two-leaders",
            "leader[$s]@$a AND\n  leader[$s]@$b",
            null,
            Verdict.DETECTED,
            List.of(),
            List.of(),
            0,
            List.of(),
            1_000_000,
            List.of(new Reported(4, detection)));
    WatchReport incomplete =
        new WatchReport(
            "typo",
            "leadr@east",
            null,
            Verdict.INCOMPLETE,
            List.of(Gap.late("worker-7", "history not finished")),
            List.of(new TermCount("leadr@east", 0, "leader")),
            0,
            List.of(),
            0,
            List.of());
    return new Report("nightly", true, true, 4, List.of(detected, incomplete), List.of());
  }
}
