package io.cutwatch.watch;

import static io.cutwatch.watch.ConditionParser.parse;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ONCE a@p",
        "NOT ONCE a[k]@p",
        "ALL NOT ONCE a@w-*",
        "AT LEAST 2 ONCE a[$k]@w-*",
        "AT MOST 1 ONCE a@w-*",
        "ONCE depth[$k]@p > 100",
        "ONCE once@once"
      })
  void aTermWithOnceIsSpelledAsItWasWritten(String text) {
    Term term = ConditionParser.parse(text).terms().get(0);

    assertThat(term.once()).isTrue();
    assertThat(term).hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"once@p", "NOT ONCE @p", "ALL ONCE [k]@w-*", "a@once AND ONCE[once]@q"})
  void aFlagThatIsNamedOnceStaysAFlag(String text) {
    assertThat(ConditionParser.parse(text).hasOnce()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ONCE NOT a@p | write NOT ONCE",
        "ONCE ALL a@w-* | ALL goes before ONCE",
        "ONCE used@p > limit@p | compared with a number",
        "ONCE (depth@p > 1 AND a@q) | outside a group",
        "ONCE ONCE a@p | given twice",
        "TWICE ONCE a@w-* | no holds",
        "ONCE a@p WHILE ALIVE | no death undoes",
        "ONCE a@p AND TWICE b@w-* | a count must have ONCE too",
        "ONCE a@p AND g@p > g@q | between two processes",
        "AT LEAST 2 NOT ONCE a@w-* | write AT MOST",
        "AT LEAST 2 ONCE a@w-* AND b@p AND b@q | on one process",
        "AT MOST 1 ONCE a@w-* AND ALL ONCE b@w-* | a count of its own",
        "AT MOST 1 ONCE a@w-* FOR 1s | when the time starts",
        "NOT ONCE (a@p AND b@q) | a group takes no NOT",
        "ONCE (a@p) AND ONCE (b@q) | only one group",
        "ONCE (a@p AND ONCE (b@q)) | only one group",
        "ONCE (a@p AND b@q FOR 1s) | a group takes no other clause",
        "ONCE (a@p AND b@q) WITHIN 1s | inside the parentheses",
        "ONCE (ALL a@w-*) | on one process",
        "ONCE (a@p | expected AND, WITHIN or )",
        "ONCE ($x > 1) AND a[$x]@p | a group needs a term",
        "NOT ONCE a[$k]@p | must occur in a term without NOT"
      })
  void onceIsRefusedWhereItHasNoClearMeaning(String text, String reason) {
    assertThatThrownBy(() -> ConditionParser.parse(text)).hasMessageContaining(reason);
  }

  @Test
  void readsEveryFormOfTerm() {
    assertThat(parse("a@p and not b[017]@q AND All Not c[$k]@w-*-x AND d[$k]@$k Within 1.5MS"))
        .isEqualTo(
            new Condition(
                List.of(
                    new Term(false, "a", null, new Name("p")),
                    new Term(true, "b", new Name("017"), new Name("q")),
                    new Term(true, "c", new Variable("k"), new Glob(List.of("w-", "-x"))),
                    new Term(false, "d", new Variable("k"), new Variable("k"))),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                1_500L,
                null,
                false));
  }

  @Test
  void readsCountsConstraintsAndLimitsInAnyOrder() {
    Variable x = new Variable("x");
    Variable p = new Variable("p");
    assertThat(
            parse(
                "$x!=$p and at least 2 not up[$x]@db-* AND v[$x]@$p AND $p in \"n \"*"
                    + " while alive for 2s within 1ms"))
        .isEqualTo(
            new Condition(
                List.of(
                    new Term(true, "up", x, new AtLeast(2, new Glob(List.of("db-", "")))),
                    new Term(false, "v", x, p)),
                List.of(new Condition.Difference(x, p)),
                List.of(new Condition.Restriction(p, new Glob(List.of("n ", "")))),
                List.of(),
                List.of(),
                1_000L,
                2_000_000L,
                true));
  }

  @Test
  void theWordsOfCountsAndLimitsAreStillNames() {
    assertThat(parse("at @ for AND while @ in AND least@alive AND AT LEAST 1 at@least").terms())
        .extracting(Term::toString)
        .containsExactly("at@for", "while@in", "least@alive", "AT LEAST 1 at@least");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a[$i,x,\"y z\",$i]@p",
        "AT MOST 0 up@db-*",
        "AT MOST 2 NOT up@db-*",
        "AT LEAST 6 HOLDS holds[*]@*",
        "TWICE twice[$k,1]@w-*",
        "CYCLE ONCE cycle[$x,$y]@w-*",
        "cycle@cycle",
        "CYCLE[$x,$y]@p",
        "NOT depth@p >= -9223372036854775808",
        "ALL depth@w-* != 0",
        "safepoint@pd > 100[$f]@$c + 1",
        "low@p = high@p - 9223372036854775808"
      })
  void aTermIsSpelledAsItWasWritten(String term) {
    assertThat(parse(term).terms()).extracting(Term::toString).containsExactly(term);
  }

  @Test
  void atMostIsTheOppositeTermOnAllButSoMany() {
    assertThat(parse("at most 1 up@*").terms())
        .containsExactly(new Term(true, "up", null, new AllBut(1, Glob.ANY)));
  }

  @Test
  void readsConjunctsOnKeys() {
    Condition condition =
        parse("a[$x, $y]@p AND $x+3>$y -1 AND $y <= -007 AND $x != 017 AND $y IN 1*");

    assertThat(condition.orders())
        .extracting(Object::toString)
        .containsExactly("$x > $y - 4", "$y <= -7");
    assertThat(condition.exclusions())
        .containsExactly(new Condition.Exclusion(new Variable("x"), "017"));
    RosterCheck.check(condition, List.of("p"));
  }

  @Test
  void laterKeywordsAndCommasLeaveOlderWatchesAsTheyWere() {
    assertThat(parse("twice @p AND NOT holds [1]@p AND AT LEAST 2 holds @* AND most@at").terms())
        .extracting(Term::toString)
        .containsExactly("twice@p", "NOT holds[1]@p", "AT LEAST 2 holds@*", "most@at");
    assertThat(parse("a[1,2]@p")).isEqualTo(parse("a[\"1,2\"]@p"));
  }

  @Test
  void aSumNeverWraps() {
    assertThat(Relation.LESS.holds(Long.MAX_VALUE, Long.MAX_VALUE, 1)).isTrue();
    assertThat(Relation.GREATER.holds(Long.MIN_VALUE, Long.MIN_VALUE, -1)).isTrue();
    assertThat(Relation.EQUAL.holds(Long.MIN_VALUE, Long.MAX_VALUE, 1)).isFalse();
  }

  @Test
  void aKeywordBeforeAnAtOrABracketIsAFlag() {
    assertThat(parse("not@and AND NOT all[or]@within AND ALL and@* AND within@not").terms())
        .extracting(Term::toString)
        .containsExactly("not@and", "NOT all[or]@within", "ALL and@*", "within@not");
  }

  @Test
  void bareNamesTakeAnyScriptAndAreComparedInNfc() {
    assertThat(parse("नेता[a/b:c.d_e-f]@节点１").terms().get(0).flag()).isEqualTo("नेता");
    assertThat(parse("cafe\u0301[e\u0301]@\"e\u0301\"")).isEqualTo(parse("café[é]@é"));
    assertThat(parse("Up@a")).isNotEqualTo(parse("up@a"));
  }

  @Test
  void quotesHoldAnything() {
    assertThat(parse("\"a AND \\\"b\\\"\"[\"\"]@\"$x*\\\\\"").terms())
        .containsExactly(new Term(false, "a AND \"b\"", new Name(""), new Name("$x*\\")));
  }

  @Test
  void aGlobMayBeQuotedInWholeOrInPart() {
    assertThat(parse("ALL f@\"my worker \"*")).isEqualTo(parse("ALL f@\"my worker *\""));
    assertThat(parse("ALL f@\"a\\*\"").terms().get(0).process()).isEqualTo(new Glob(List.of("a*")));
  }

  @ParameterizedTest
  @CsvSource({"0us,0", "7us,7", "50 ms,50000", "0.0019ms,1", "2s,2000000", "1.5m,90000000"})
  void readsDurations(String duration, long micros) {
    assertThat(parse("a@p WITHIN " + duration).withinMicros()).isEqualTo(micros);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          '' => is empty
          a@p OR b@q => one watch for each alternative
          a@p WITHIN 1s or b@q => OR is not supported
          a@p AND => expected a term
          a@p b@q => expected AND
          a => expected @
          a@ AND b@q => expected a process
          a[]@p => expected a key
          a[1 2]@p => expected ]
          "a@p => closing double quote
          (a@p) => parentheses
          $f@p => not for a flag
          a@w-* => needs ALL
          ALL a@$p => not a variable
          ALL a@ => expected a glob
          NOT ALL a@* => write ALL NOT
          NOT NOT a@p => expected a term
          NOT a@$p => $p must occur in a term without NOT
          a@p AND NOT b[$k]@p => $k must occur
          a@p WITHIN 50 => needs a duration
          a@p WITHIN -1s => needs a duration
          a@p WITHIN 1d => needs a duration
          a@p WITHIN 99999999999999m => limit
          a@p WITHIN 1s AND b@q => must come last
          WITHIN 1s => expected a term
          a@p FOR 5 => FOR needs a duration
          a@p FOR 1s FOR 2s => given twice
          a@p WHILE up => expected ALIVE
          a@p WHILE ALIVE AND b@q => WHILE ALIVE must come last
          AT LEAST 0 a@* => whole number
          AT LEAST a@* => whole number
          AT LEAST 2 a@$p => not a variable
          NOT AT LEAST 2 a@* => AT LEAST n NOT
          AT LEAST 2 NOT a[$k]@* => $k must occur
          a[$x]@p AND $x != $y => $y must occur
          a[$x]@p AND $x != $x => differ from itself
          a[$x]@p AND $x = $x => write the same one in both places
          a[$x]@p AND $x => expected !=, <
          a[$x]@p AND $x < $x + 1 => with itself
          a[$x]@p AND $x < abc => a variable or a whole number
          a[$x]@p AND $x < 1.5 => a variable or a whole number
          a[$x]@p AND $x < 9223372036854775808 => 64 bits
          a[$x]@p AND $x - 1 < 9223372036854775807 => 64 bits
          a[$x]@p AND 5 < $x => on the right
          a[$x]@p AND $x != eu-* => which IN can limit
          a[$x,$y]@p AND $x < $y-1 => put a space before the -
          a[$x,$y]@p AND $x < $y + $x => only a whole number can be added
          a[$x,$y]@p AND $x != $y + 1 => as text
          a[$x]@$p AND $x < $p => $p is bound only as a process
          a@$p AND NOT b[$p]@q AND $p < 1 => $p is bound only as a process
          a[$x,]@p => expected a key
          a[$x,"1,2"]@p => a part cannot have one
          a[$x]@p AND NOT a[$x,$y]@p => $y must occur
          a[*]@p => under HOLDS or TWICE
          AT LEAST 2 HOLDS a[*,1]@* => only as a whole
          AT LEAST 2 HOLDS NOT a@* => no holds to count
          AT MOST 2 HOLDS a@* => straight after AT LEAST
          AT MOST -1 a@* => from 0
          AT MOST 1 a[$k]@* => without NOT or AT MOST
          NOT AT MOST 1 a@* => write AT LEAST
          NOT TWICE a@* => NOT TWICE
          TWICE a@$p => TWICE takes a glob
          TWICE a@* WITHIN 1s => TWICE takes no WITHIN
          CYCLE a[$x,$y]@* => CYCLE needs FOR
          CYCLE a[$x,$y]@* FOR 0s => a duration above 0
          CYCLE a[$x,$y]@* WITHIN 1s => takes no WITHIN
          CYCLE ONCE a[$x,$y]@* FOR 1s => CYCLE ONCE takes no FOR
          CYCLE ONCE a[$x,$y]@* WHILE ALIVE => takes no WHILE ALIVE
          CYCLE a[$x]@* FOR 1s => two different variables
          CYCLE a[$x,$x]@* FOR 1s => two different variables
          CYCLE a[$x,$y,1]@* FOR 1s => two different variables
          CYCLE a[$x,$y]@$p FOR 1s => CYCLE takes a glob
          CYCLE a[$x,$y]@* > 1 FOR 1s => not a comparison
          CYCLE NOT a[$x,$y]@* FOR 1s => is no arc
          NOT CYCLE ONCE a[$x,$y]@* => NOT CYCLE is not supported
          b@p AND CYCLE ONCE a[$x,$y]@* => only term
          CYCLE ONCE a[$x,$y]@* AND $x < $y => only by IN and !=
          a@p == true => a flag with nothing
          a@p + 1 > b@q => on the right
          a@p > b@q + c@r => only a whole number can be added
          ALL a@* > b@q => only with a number
          NOT a@p > b@q => write the opposite
          a@p > b@q AND b@q > c@r => NP-complete
          a@p > b@q AND AT LEAST 2 c@* => a count of its own
          a[$x]@p > b[$y]@p => compared with every key
          a@$p AND $p IN => expected a glob
          """)
  void refusesWithTheCause(String condition, String cause) {
    assertThatThrownBy(() -> parse(condition))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void refusesANameThatNoHistoryCouldHold() {
    assertThat(parse("é".repeat(512) + "@p").terms()).hasSize(1);
    assertThatThrownBy(() -> parse("é".repeat(513) + "@p")).hasMessageContaining("1024 bytes");
  }

  @Test
  void anyTextIsRefusedCleanlyOrPrintsBackToTheSameTerms() {
    String[] noise = {
      "AND",
      " ",
      "not ",
      "ALL ",
      "@",
      "[",
      "]",
      "$",
      "*",
      "\"",
      "\\",
      "\u0301",
      "\ud800",
      "😀",
      "\n",
      "or",
      "1",
      " WITHIN 5ms",
      "\"a b\"",
      "\"\\*\""
    };
    Random random = new Random(1);
    int parsed = 0;
    for (int round = 0; round < 100_000; round++) {
      StringBuilder text = new StringBuilder("a[$k]@$p AND ALL NOT \"b c\"[x]@w-* AND e@\"q\"");
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(text.length());
        text.replace(at, at + random.nextInt(3), noise[random.nextInt(noise.length)]);
      }
      List<Term> terms;
      try {
        terms = parse(text.toString()).terms();
      } catch (BadInputException refused) {
        continue;
      }
      parsed++;
      String printed = terms.stream().map(Term::toString).collect(joining(" AND "));
      assertThat(parse(printed).terms()).as("%s", text).isEqualTo(terms);
    }
    assertThat(parsed).isBetween(1_000, 99_000);
  }

  @Test
  void aNewWatchMayNotAskOneHolderTwice() {
    assertThatThrownBy(() -> ConditionParser.parseNew("f[$k]@$a AND f[$k]@$a WHILE ALIVE"))
        .hasMessageContaining("write f[$k]@$a AND f[$k]@$b");
    assertThatThrownBy(() -> ConditionParser.parseNew("f@a AND f@a")).hasMessageContaining("twice");
    assertThat(ConditionParser.parseNew("f@a AND g@b AND f@a").terms()).hasSize(2);
    assertThat(parse("f[$k]@$a AND f[$k]@$a").terms()).as("a stored watch").hasSize(1);
  }

  @Test
  void aCountIsPossibleIfNamesakesMakeItUp() {
    Condition three = parse("AT LEAST 3 up@db-*");
    List<String> roster = List.of("db-1", "db-2", "client");

    assertThat(RosterCheck.impossibleCount(three, RosterCheck.processes(roster, List.of("db-1"))))
        .contains("AT LEAST 3 up@db-* can never hold: the glob matches only 2 processes");
    assertThat(
            RosterCheck.impossibleCount(
                three, RosterCheck.processes(roster, List.of("db-1", "db-1"))))
        .isEmpty();
  }
}
