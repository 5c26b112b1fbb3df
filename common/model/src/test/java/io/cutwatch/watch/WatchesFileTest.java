package io.cutwatch.watch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchesFileTest {
  @TempDir Path directory;

  @Test
  void whatYamlWouldReadAsANumberOrABooleanStaysText() {
    assertThat(names("007: a@p\n7: a@p\nno: a@p\n1e3: a@p\nnull: a@p\n~: a@p\n<<: 1@2\n"))
        .containsExactly("007", "7", "no", "1e3", "null", "~", "<<");
  }

  @Test
  void readsFilesAsPeopleSaveThem() throws IOException {
    String yaml = "# watches\r\n---\r\n\r\né: a@p # why\r\ntwo: >\r\n  a@p AND\r\n  b@q\r\n";
    List<Watch> clean = WatchesFile.parse("é: a@p\ntwo: a@p AND b@q", "w");
    for (byte[] bytes : List.of(("\uFEFF" + yaml).getBytes(UTF_8), yaml.getBytes(UTF_16))) {
      assertThat(read(bytes))
          .extracting(Watch::spec)
          .isEqualTo(clean.stream().map(Watch::spec).toList());
    }
  }

  @Test
  void takesTabsAliasesAndJson() {
    assertThat(names("one:\ta@p\ntwo: \ta@p\t\n")).containsExactly("one", "two");
    assertThat(names("one: &c a@p\ntwo: *c\n")).containsExactly("one", "two");
    assertThat(names("{\"one\": \"a[1]@p\",\n\t\"two\": \"a@p\"}")).containsExactly("one", "two");
  }

  @Test
  void readsCharactersBeyondSixteenBitsAtAnyOffset() {
    for (int padding = 1000; padding < 1040; padding++) {
      assertThat(names("#" + "x".repeat(padding) + "\n😀😀😀: a@p")).containsExactly("😀😀😀");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          a: x@p|b: x@p|a: y@p => w:3: => twice, first on line 1
          é: x@p|e\u0301: x@p => w:2: => twice
          a: x@p||b: x@p OR y@q => w:3: => OR is not supported
          a: x@p|b: ! x@p AND y@q => w:2: => write NOT
          a: x@p|b: !x@p AND y@q => w:2: => write NOT
          a: x@p|b: !x[$k]@p => w:2: => write NOT
          a: x@p|b: !"x y"@p => w:2: => write NOT
          a: x@p|b:|  ! x@p => w:3: => write NOT
          a: x@p AND !y@q => w:1: => write NOT
          a: x@p && y@q => w:1: => write AND
          a: x@“p q” => w:1: => straight double quotes
          a: x@p|b:\u00A0x@p => w:2: => line 2 has a no-break
          a: x@p|b: => w:2: => is empty
          a: x@p|b: true => w:2: => expected @
          a: x@p|b: [x@p] => w:2: => must be text
          watches:|  a: x@p => w:1: => must be text
          a:|  expect: detected => w:1: => has no `when`
          a:|  when: x@p|  expects: detected => w:3: => did you mean expect?
          a:|  when: x@p|  when: y@p => w:3: => given twice
          a:|  when: [x@p] => w:2: => must be text
          a: {when: x@p, expect: true} => w:1: => detected or never-held
          a:|  when: x@$p|  known: {p: a} => w:3: => a list of maps
          a:|  when: x@$p|  known:|  - a => w:4: => a list of maps
          a:|  when: x@$p|  known:|  - p: [a, b] => w:4: => a list of maps
          a: {when: x@$node, known: [{nod: a}]} => w:1: => did you mean node?
          a: {when: x@$p, known: [{p: a, $p: b}]} => w:1: => $p twice
          a: {when: x@$p, expect: detected, known: [{p: a}]} => w:1: => does not go with
          a: {when: x[$k]@p} => w:1: => in single quotes
          - x@p => w:1: => expected a map
          x@p => w:1: => expected a map
          '# nothing' => w:1: => no watches
          a: x@p|b: "my flag"@p => w:2: => single quotes
          a: x@p|b: "x@p|c: y@p| => w:2: => not valid YAML
          a: x@p|b x@p|c: y@p => w:2: => not valid YAML
          a: x@p|b: *nowhere => w:2: => unknown alias
          a: x@p|b: x\u0001@p => w:2: => U+0001
          """)
  void refusesWithTheLineAndTheCause(String yaml, String place, String cause) {
    assertThatThrownBy(() -> WatchesFile.parse(yaml.replace('|', '\n'), "w"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(place)
        .hasMessageContaining(cause);
  }

  @Test
  void aStrayByteInACommentDoesNoHarm() throws IOException {
    assertThat(read("# café\na: x@p".getBytes(ISO_8859_1))).hasSize(1);
  }

  @Test
  void takesHours() {
    assertThat(WatchesFile.parse("a: x@p WITHIN 1.5h", "w").get(0).condition().withinMicros())
        .isEqualTo(5_400_000_000L);
  }

  @Test
  void refusesAnotherEncodingAndAMissingFile() {
    assertThatThrownBy(() -> read("a: x@p\nb: café@p\n".getBytes(ISO_8859_1)))
        .hasMessageEndingWith("w.yaml:2: not valid UTF-8");
    assertThatThrownBy(() -> WatchesFile.read(directory.resolve("none")))
        .hasMessageEndingWith("none: cannot be read: no such file");
  }

  @Test
  void aRosterRefusalNamesThePlaceAndTheNearestProcess() {
    List<Watch> watches = WatchesFile.parse("a: x@replcia-a\nb: ALL x@w-*\nc: x@$any", "w");
    List<String> roster = List.of("replica-a", "w");
    assertThatThrownBy(() -> watches.get(0).checkRoster(new RosterCheck(roster)))
        .hasMessageStartingWith("w:1:")
        .hasMessageContaining("did you mean replica-a?");
    assertThatThrownBy(() -> watches.get(1).checkRoster(new RosterCheck(roster)))
        .hasMessageStartingWith("w:2:")
        .hasMessageContaining("matches no process");
    assertThatCode(() -> watches.get(2).checkRoster(new RosterCheck(roster)))
        .doesNotThrowAnyException();
  }

  @Test
  void damagedFilesAreReadOrRefusedCleanly() throws IOException {
    byte[] clean =
        "# c\na: &x x[1]@p AND y@q\n\"b\\u00e9\": '\"m n\"@p'\nc: |\n  ALL z@*\nd: *x\n"
            .getBytes(UTF_8);
    byte[] syntax = ":-[]{}&*!|>'\"%\\U\n\t #?,\0".getBytes(UTF_8);
    Random random = new Random(2);
    int refused = 0;
    for (int round = 0; round < 10_000; round++) {
      byte[] bytes = clean.clone();
      for (int edits = 1 + random.nextInt(4); edits > 0; edits--) {
        bytes[random.nextInt(bytes.length)] =
            random.nextInt(9) == 0
                ? (byte) random.nextInt()
                : syntax[random.nextInt(syntax.length)];
      }
      try {
        assertThat(read(bytes)).isNotEmpty();
      } catch (BadInputException e) {
        assertThat(e).hasMessageFindingMatch("w\\.yaml:\\d+: ");
        refused++;
      }
    }
    assertThat(refused).isBetween(1_000, 9_990);
  }

  private List<Watch> read(byte[] bytes) throws IOException {
    return WatchesFile.read(Files.write(directory.resolve("w.yaml"), bytes));
  }

  private static List<String> names(String yaml) {
    return WatchesFile.parse(yaml, "w").stream().map(watch -> watch.spec().name()).toList();
  }
}
