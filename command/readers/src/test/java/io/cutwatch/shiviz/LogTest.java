package io.cutwatch.shiviz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.StampKind;
import io.cutwatch.watch.WatchesFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
  private static final String FLAGS = "f: {raise: up, lower: down}";
  private static final String BOTH = "f@a AND f@b";
  private static final String OVERLAP = log("a {'a':1}|up|a {'a':2}|down|b {'b':1}|up é");
  private static final String TIMED = "(?<timestamp>\\S+) " + LogFormat.GOVECTOR;

  private static String log(String lines) {
    return lines.replace('|', '\n').replace('\'', '"') + "\n";
  }

  private static Checked check(String text, String condition) {
    return Checked.of(text, LogFormat.DEFAULT, FLAGS, condition);
  }

  private static void assertRefused(Runnable reading, String start) {
    assertThatThrownBy(reading::run)
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(start);
  }

  @Test
  void aDetectionNamesTheLinesThatStartItsIntervals() {
    assertThat(check(OVERLAP, BOTH).detections.get(0).cut())
        .extracting(CutEntry::note)
        .containsExactly("line 1: up", "line 5: up é");
  }

  @Test
  void anEventReceivesBeforeItChangesAFlagAndSendsAfter() {
    String handover = log("a {'a':1}|up|a {'a':2}|down|b {'a':2,'b':1}|up");
    assertThat(check(handover, BOTH).verdict()).isEqualTo("never-held");
  }

  @Test
  void aClockThatNamesAnEventBeyondTheLogIsAGap() {
    Checked checked = check(log("a {'a':1}|up|b {'a':3,'b':1,'c':1}|up"), BOTH);
    assertThat(checked.verdict()).isEqualTo("incomplete");
    assertThat(checked.gaps).extracting(Gap::process).containsExactly("a", "c");
    assertThat(checked.log.gaps())
        .containsExactly(
            "log:3: this clock shows that the log lacks events 2 to 3 of a",
            "log:3: this clock shows that the log lacks event 1 of c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "a {'a':0}|up|a {'a':1}|down|b {'a':1,'b':0}|up; never-held",
        "a {'a':0}|up|a {'a':1}|down|b {'a':0,'b':0}|up; detected",
        "a {'a':0}|up|a {'a':1}|down|b {'a':1,'b':1}|up; never-held",
        "a {'a':0,'b':0}|up|b {'a':0,'b':0}|x|a {'a':1,'b':0}|down|b {'a':1,'b':1}|up; never-held",
        "a {'a':0,'b':0}|up|b {'a':0,'b':0}|up; detected",
        "a {'a':0}|up|a {'a':2}|down|b {'a':2,'b':0}|up; incomplete"
      })
  void aHostMayCountFromZero(String lines, String verdict) {
    Checked checked = check(log(lines), BOTH);
    assertThat(checked.verdict()).isEqualTo(verdict);
    assertThat(checked.log.gaps()).allMatch(gap -> gap.endsWith("lacks event 1 of a"));
  }

  @Test
  void aFlagIsUnknownAfterAGapUntilAnEventSetsIt() {
    String unknown = log("a {'a':1}|up|a {'a':3}|other|b {'a':3,'b':1}|up");
    assertThat(check(unknown, BOTH).verdict()).isEqualTo("incomplete");
    assertThat(check(unknown, "NOT f@a AND f@b").verdict()).isEqualTo("incomplete");
    assertThat(check(unknown + log("a {'a':4}|down"), "NOT f@a AND f@b").verdict())
        .isEqualTo("detected");
  }

  @Test
  void readsFilesAsPeopleSaveThem(@TempDir Path directory) throws IOException {
    String saved =
        ("\uFEFF" + LogFormat.GOVECTOR + "\n\n" + OVERLAP.strip()).replace("\n", " \r\n");
    for (var charset : List.of(UTF_8, StandardCharsets.UTF_16LE)) {
      LogText text = LogText.read(Files.writeString(directory.resolve("log"), saved, charset));
      Checked checked =
          new Checked(List.of(text), LogFormat.DEFAULT, FLAGS, BOTH, StampKind.VECTOR);
      assertThat(checked.detections.get(0).cut().get(1).note()).isEqualTo("line 7: up é");
    }
  }

  @Test
  void lineEndsThatWereConvertedTwiceMakeNoDifference() {
    assertThat(check(OVERLAP.replace("\n", "\r\r\n"), BOTH).verdict()).isEqualTo("detected");
    assertThat(check(OVERLAP.replace("\n", "\r"), BOTH).verdict()).isEqualTo("detected");
  }

  @ParameterizedTest
  @CsvSource({
    "up (?<key>\\S+), <33mup x<0m",
    "up (?<key>\\S+), <33mup x\033(B<m",
    "up (?<key>\\S+), <33mup x<m\017 now",
    "up (?<key>\\S+), up x<?25h",
    "up (?<key>\\S+), <1mup<0m <33mx<0m",
    "(?:^|33m)up (?<key>\\S+), then <33mup x<0m"
  })
  void colourCodesMakeNoDifferenceToAFlag(String pattern, String coloured) {
    String text =
        log("a {'a':1}|up x|b {'b':1}|").strip() + "\n" + coloured.replace("<", "\033[") + "\n";
    String flags = "f: {raise: '" + pattern + "'}";
    Checked checked = Checked.of(text, LogFormat.DEFAULT, flags, "f[$k]@a AND f[$k]@b");
    assertThat(checked.verdict()).isEqualTo("detected");
  }

  @ParameterizedTest
  @CsvSource({
    "up (?!never), up <32mnever<0m",
    "up [^n], up <32mnever<0m",
    "(?<!not )up, not <1mup<0m"
  })
  void colourCodesDoNotDefeatAnExclusion(String pattern, String coloured) {
    String text =
        log("a {'a':1}|up x|b {'b':1}|").strip() + "\n" + coloured.replace("<", "\033[") + "\n";
    String flags = "f: {raise: '" + pattern + "'}";
    Checked checked = Checked.of(text, LogFormat.DEFAULT, flags, "f@a AND f@b");
    assertThat(checked.verdict()).isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(strings = {"is .+up", "is \\S+up", "is .{4}up"})
  void aPatternThatOnlyStepsOverAColourCodeIsRefused(String pattern) {
    String text = log("a {'a':1}|is \033[1mup|b {'b':1}|is \033[1mup");
    String flags = "f: {raise: '" + pattern + "'}";
    assertThatThrownBy(() -> Checked.of(text, LogFormat.DEFAULT, flags, BOTH))
        .hasMessageContaining("remove the wildcard that steps over the code");
  }

  @ParameterizedTest
  @ValueSource(strings = {"is (?!down)", "is [^d]", "down.+"})
  void aPatternThatNoColouredEventMeetsIsNotRefused(String pattern) {
    String text = log("a {'a':1}|is \033[1mdown\033[m|b {'b':1}|is \033[1mdown\033[m");
    Checked checked = Checked.of(text, LogFormat.DEFAULT, "f: {raise: '" + pattern + "|$.'}", BOTH);
    assertThat(checked.verdict()).isEqualTo("never-held");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00e9lu", "e\u0301lu"})
  void anAccentMatchesHoweverItIsComposed(String pattern) {
    String text = log("a {'a':1}|\u00e9lu|b {'b':1}|e\u0301lu");
    Checked checked = Checked.of(text, LogFormat.DEFAULT, "f: {raise: " + pattern + "}", BOTH);
    assertThat(checked.verdict()).isEqualTo("detected");
  }

  @Test
  void anEventWithNoTextMaySetAFlagByAnotherGroup() {
    String text = log("a {'a':1}||stray|b {'b':1}|x");
    Checked checked = Checked.of(text, LogFormat.DEFAULT, "f: {raise: {host: '[ab]'}}", BOTH);
    assertThat(checked.verdict()).isEqualTo("detected");
  }

  @Test
  void choosesAnExecutionByLabelOrNumber() {
    String text =
        LogFormat.GOVECTOR
            + "\n=== (?<trace>.*) ===\n=== first (#1) ===\n"
            + OVERLAP
            + log("=== second ===|a {'a':1}|up|b {'b':1}|down");
    assertThat(
            Checked.of(text, Checked.format(null, null, "first (#1)", null), FLAGS, BOTH).verdict())
        .isEqualTo("detected");
    assertThat(Checked.of(text, Checked.format(null, null, "2", null), FLAGS, BOTH).verdict())
        .isEqualTo("never-held");
    assertThatThrownBy(() -> check(text, BOTH))
        .hasMessageEndingWith("1 \"first (#1)\", 2 \"second\"");
  }

  @Test
  void aPatternCanPickItsOwnHostOutOfAnotherGroup() {
    String text = log("a.1 {\\'a.1\\' : 1} x a.1=0 ab1=1|ab1 {\\'ab1\\':1} x a.1=0 ab1=1");
    LogFormat format =
        Checked.format(
            "(?<host>\\S+) (?<clock>{.*}) (?<event>\\w+) (?<all_states>[^\\n]*)", null, null, null);
    Checked checked =
        Checked.of(text, format, "f: {while: {event: x, all_states: '${host}=1'}}", "f@$p");
    assertThat(checked.detections)
        .extracting(Detection::bindings)
        .containsExactly(Map.of("p", "ab1"));
  }

  @Test
  void aLowerWithNoKeyLowersEveryKey() {
    String text = log("a {'a':1}|up 1, up 2|a {'a':2}|reset|b {'b':1}|up 2|b {'a':2,'b':2}|up 1");
    String flags = "f: {raise: 'up (?<key>\\d)', lower: reset}";
    assertThat(Checked.of(text, LogFormat.DEFAULT, flags, "f[$k]@a AND f[$k]@b").detections)
        .extracting(Detection::bindings)
        .containsExactly(Map.of("k", "2"));
  }

  @Test
  void watchesThatNeedOppositeOrdersOfOneEventsChangesAreRefused() {
    List<LogText> text = List.of(LogText.of("log", log("a {'a':1}|x|a {'a':2}|y")));
    var flags = FlagsFile.parse("{x: {while: x}, y: {while: y}}", "flags");
    var watches = WatchesFile.parse("both: x@a AND y@a\nneither: NOT x@a AND NOT y@a", "watches");
    assertRefused(
        () -> Log.read(text, LogFormat.DEFAULT, flags, watches, line -> {}),
        "log:3: this event changes several flags at once");
  }

  @ParameterizedTest
  @CsvSource({
    "ns, 1456966522870845696, 1456966522871845696, 1456966522873845696",
    "s, 1.5, 1.501, 1.503",
    "iso, 2030-01-01T00:59:59Z, 2030-01-01T01:00:00, 2030-01-01T02:00:00.002+01:00",
    "HH:mm:ss.SSS, 10:00:00.000, 10:00:00.001, 10:00:00.003",
    "M/d/yyyy_hh:mm:ss.SSSa, 1/2/2030_11:00:00.000AM, 1/2/2030_11:59:59.999AM, 1/2/2030_12:00:00.001PM"
  })
  void withinUsesTheLogsTimes(String format, String up, String down, String other) {
    String text = log(up + " a {'a':1}|up|" + down + " a {'a':2}|down|" + other + " b {'b':1}|up");
    LogFormat timed = Checked.format(TIMED, null, null, format);
    assertThat(Checked.of(text, timed, FLAGS, BOTH + " WITHIN 2ms").verdict())
        .isEqualTo("detected");
    assertThat(Checked.of(text, timed, FLAGS, BOTH + " WITHIN 1999us").verdict())
        .isEqualTo("never-held");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "b {'b':1}|x|a {'a':1,'b':1}|x|a {'a':2}|x; log:5: not a vector clock: the entry for b goes back",
        "c {'c':1}|x|b {'b':1,'c':1}|x|a {'a':1,'b':1}|x; log:5: not a vector clock: the entry for c",
        "a {'a':1,'b':1}|x|b {'a':1,'b':1}|x; log:1: not a vector clock: this event and event 1 of b",
        "a {'a':1}|x|a {'a':1}|x; log:3: event 1 of a is given twice",
        "a {'b':1}|x; log:1: the clock has no entry for its own host",
        "a {'a':1,'a':2}|x; log:1: the clock has two entries",
        "a {'a':-1}|x; log:1: the clock's entry",
        "a {'a':99999999999}|x; log:1: the clock's entry",
        "a {'a':1} {}|x; log:1: the clock is not a JSON object",
        "a {a:1}|x; log:1: the clock is not a JSON object",
        "a {'a':1}|up and down|b {'b':1}|x; log:1: this event matches both",
        "up|a {'a':1}|down|a {'a':2}; log:4: the log starts with text",
        "nothing; log:1: no event matches",
        "(?<host>.*) (?<clock>.*)||; log:1: the expression has no group (?<event>",
        "(?<host>.*|; log:1: not a JavaScript regular expression",
        "a {'a':1}|x; watches:1: watch \"w\": unknown process b"
      })
  void refusesABadLogWithItsLine(String text, String message) {
    assertRefused(() -> check(log(text), BOTH), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "f: up; f@a; flags:1: expected a map",
        "f:|  rise: up; f@a; flags:2: \"rise\" must be",
        "f: {lower: up}; f@a; flags:1: a flag has",
        "f: {raise: [up]}; f@a; flags:1: a pattern must be text",
        "f:|  raise:; f@a; flags:2: the pattern is empty",
        "f: {raise: a}|f: {raise: b}; f@a; flags:2: \"f\" is given twice",
        "f:|  raise: (; f@a; flags:2: not a JavaScript",
        "f: {raise: {level: x}}; f@a; flags:1: the log's expression has no group",
        "f: {raise: x, lower: (?<key>y)}; f@a; flags:1: flag f: `lower` has",
        "f: {raise: x}; g@a; watches:1: watch \"w\": the flags file does not define g",
        "f: {raise: x}; f[1]@a; watches:1: watch \"w\": f[1]@a has a key",
        "f: {raise: x}; f@a AND f@b WITHIN 1s; watches:1: watch \"w\": WITHIN needs"
      })
  void refusesFlagsThatDoNotFit(String flags, String condition, String message) {
    assertRefused(() -> Checked.of(OVERLAP, LogFormat.DEFAULT, log(flags), condition), message);
  }

  @Test
  void stopsAnExpressionThatWouldRunForEver() {
    String text = OVERLAP + log("b {'b':2}|" + "x".repeat(60));
    assertRefused(
        () -> Checked.of(text, LogFormat.DEFAULT, "f: {raise: (x+x+)+y}", BOTH),
        "log:7: the expression \"(x+x+)+y\" takes too many steps");
  }

  @Test
  void crossesALongStretchThatHasNoEvent() {
    String noise = ("x".repeat(200) + "\n").repeat(2000);
    String text = log("a {'a':1}|up") + noise + log("b {'b':1}|up");
    assertThat(check(text, BOTH).detections.get(0).cut().get(1).note()).isEqualTo("line 2003: up");
  }

  @Test
  void readsEveryEventOfALogOfManyBlocks() {
    int events = 4_000;
    StringBuilder text = new StringBuilder(LogFormat.GOVECTOR + "\n=== (?<trace>.*) ===\n");
    text.append(OVERLAP).append("=== long ===\n");
    for (int i = 1; i <= events; i++) {
      text.append(log("a {'a':" + i + "}|" + (i % 2 == 0 ? "up" : "down") + " é".repeat(i / 4)));
    }
    text.append(log("b {'a':" + events + ",'b':1}|up|=== last ===")).append(OVERLAP);
    assertThat(text.length()).isGreaterThan(4 * LogText.BLOCK_CHARS);
    int lastLine = 3 + (int) OVERLAP.lines().count() + 2 * events + 1;

    Checked checked =
        Checked.of(text.toString(), Checked.format(null, null, "long", null), FLAGS, BOTH);

    assertThat(checked.detections.get(0).cut().get(0).interval()).isEqualTo(events / 2);
    assertThat(checked.detections.get(0).cut().get(1).note())
        .isEqualTo("line " + lastLine + ": up");
  }

  @Test
  void refusesHugeInput(@TempDir Path directory) throws IOException {
    assertRefused(() -> check("\n" + "x".repeat(2_000_000), BOTH), "log:2: a line has at most");
    Path sparse = directory.resolve("log");
    try (RandomAccessFile file = new RandomAccessFile(sparse.toFile(), "rw")) {
      file.setLength(LogText.MAX_BYTES + 1L);
    }
    assertRefused(() -> LogText.read(sparse), sparse + ": a log has at most");
  }
}
