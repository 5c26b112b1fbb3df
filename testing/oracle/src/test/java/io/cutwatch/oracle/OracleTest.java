package io.cutwatch.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OracleTest {
  private final List<Step> steps = new ArrayList<>();

  @Test
  void bruteForceAndVectorClocksAgree() {
    for (long seed = 0; seed < Long.getLong("seeds", 1500); seed++) {
      Scenario scenario = Scenarios.generate(seed, Shape.TINY);
      Map<String, Answer> byClocks = Oracle.answers(scenario);
      CutSearch cuts = new CutSearch(scenario);
      for (Answer byCuts : Oracle.answersByBruteForce(scenario).values()) {
        assertThat(byClocks.get(byCuts.watch().name()).matches())
            .as("seed %d", seed)
            .isEqualTo(byCuts.matches());
        Execution execution = byCuts.execution();
        for (Match match : byCuts.matches()) {
          for (Interval interval : match.cut().values()) {
            for (String process : execution.roster()) {
              int latest = cuts.latestInPast(interval.startStep(), process);
              assertThat(execution.clock(interval, process))
                  .as("seed %d", seed)
                  .isEqualTo(latest < 0 ? 0 : execution.positionAfter(latest, process));
            }
          }
        }
      }
    }
  }

  @Test
  void generatedWatchesReachEveryVerdictAndMatchesLieDeep() {
    List<Answer> answers =
        LongStream.range(0, 100)
            .mapToObj(seed -> Oracle.answers(Scenarios.generate(seed, Shape.MEDIUM)))
            .flatMap(byName -> byName.values().stream())
            .toList();
    for (Verdict verdict : Verdict.values()) {
      assertThat(answers.stream().filter(answer -> answer.verdict() == verdict))
          .hasSizeGreaterThan(30);
    }
    assertThat(
            answers.stream()
                .flatMap(answer -> answer.matches().stream())
                .filter(match -> match.cut().values().stream().anyMatch(i -> i.number() > 10)))
        .hasSizeGreaterThan(100);
  }

  @Test
  void newsOfAnEndThroughAnUnwatchedProcessPreventsAMatch() {
    set("a", "up", true);
    set("a", "up", false);
    add("a", new Step.Send("1"));
    add("relay", new Step.Receive("1"));
    add("relay", new Step.Send("2"));
    add("b", new Step.Receive("2"));
    set("b", "up", true);
    assertThat(answer(null, null, up("a"), up("b")).verdict()).isEqualTo(Verdict.INCOMPLETE);
    List.of("a", "b", "relay").forEach(process -> add(process, new Step.End()));
    assertThat(answer(null, null, up("a"), up("b")).verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aRestartSplitsANotIntervalAndARepeatedValueIsNoEvent() {
    set("a", "up", false);
    add("a", new Step.Restart());
    set("a", "up", true);
    Execution execution = new Execution(new Scenario(steps, List.of()));
    assertThat(execution.intervals(Set.of(new Fact("a", new FlagId("up", null), false))))
        .containsExactly(
            new Interval(
                "a",
                1,
                0,
                1,
                -1,
                1,
                null,
                10L,
                0L,
                false,
                new Interval.Life(1, true, 0L),
                0L,
                null,
                false),
            new Interval(
                "a",
                2,
                1,
                2,
                1,
                2,
                10L,
                20L,
                20L,
                true,
                new Interval.Life(Integer.MAX_VALUE, false, 20L),
                0L,
                null,
                false));
  }

  @Test
  void forCountsFromTheLatestStartOrElseFromTheFirstOpening() {
    set("a", "up", true);
    set("b", "up", true);
    set("a", "other", true);
    set("a", "up", false);
    set("b", "up", false);
    Watch both = new Watch("w", List.of(up("a"), up("b")), null, null);
    assertThat(answer(both.withLimits(null, 20L, false, null)).matches()).hasSize(1);
    assertThat(answer(both.withLimits(null, 21L, false, null)).matches()).isEmpty();
    Watch none = both.withTerms(List.of(new Term(true, true, "other", null, "*")));
    assertThat(answer(none.withLimits(null, 20L, false, null)).matches()).hasSize(1);
    assertThat(answer(none.withLimits(null, 21L, false, null)).matches()).isEmpty();
  }

  @Test
  void whileAliveRulesOutAnIntervalThatADeathCutShortButNotTheNextLifes() {
    set("a", "up", true);
    add("a", new Step.Restart());
    set("a", "up", true);
    set("a", "up", false);
    set("b", "up", true);
    Watch both = new Watch("w", List.of(up("a"), up("b")), null, null);
    assertThat(answer(both).matches().get(0).cut().get("a").number()).isEqualTo(1);
    Answer alive = answer(both.withLimits(null, null, true, null));
    assertThat(alive.matches().get(0).cut().get("a").number()).isEqualTo(2);
  }

  @Test
  void whileAliveRulesOutEveryIntervalOfALifeThatWasKilled() {
    set("a", "up", true);
    set("a", "up", false);
    add("a", new Step.Restart());
    set("b", "up", true);
    Watch both = new Watch("w", List.of(up("a"), up("b")), null, null);
    assertThat(answer(both).matches()).hasSize(1);
    assertThat(answer(both.withLimits(null, null, true, null)).matches()).isEmpty();
  }

  @Test
  void symmetricBindingsAreOneInstance() {
    set("a", "up", true);
    set("b", "up", true);
    assertThat(answer(null, null, up("$x"), up("$y")).matches())
        .singleElement()
        .satisfies(match -> assertThat(match.bindings()).hasSize(2));
    assertThat(answer(null, null, up("$x"), up("a")).matches())
        .extracting(match -> match.cut().keySet())
        .containsExactly(Set.of("a"), Set.of("a", "b"));
  }

  @Test
  void withinAndSinceIncludeTheirBounds() {
    set("a", "up", true);
    set("a", "up", false);
    set("b", "up", true);
    assertThat(answer(10L, 10L, up("a"), up("b")).matches()).hasSize(1);
    assertThat(answer(9L, null, up("a"), up("b")).matches()).isEmpty();
    assertThat(answer(null, 11L, up("a"), up("b")).matches()).isEmpty();
  }

  @Test
  void wrongClaimsAreRefused() {
    set("a", "up", true);
    add("a", new Step.Send("1"));
    set("a", "up", false);
    add("b", new Step.Receive("1"));
    set("b", "up", true);
    Answer answer = answer(null, null, up("a"), up("b"));
    Claim a = new Claim("a", 1, 2, false, Map.of("a", 1L), false);
    answer.confirm(
        Map.of(), List.of(a, new Claim("b", 1, 2, true, Map.of("a", 1L, "b", 1L), false)));
    for (Claim b :
        List.of(
            new Claim("b", 2, 2, true, Map.of("a", 1L, "b", 1L), false),
            new Claim("b", 1, 3, true, Map.of("a", 1L, "b", 1L), false),
            new Claim("b", 1, 2, false, Map.of("a", 1L, "b", 1L), false),
            new Claim("b", 1, 2, true, Map.of("b", 1L), true),
            new Claim("b", 1, 2, true, Map.of("a", 2L, "b", 1L), true),
            a)) {
      assertThatThrownBy(() -> answer.confirm(Map.of(), List.of(a, b)))
          .isInstanceOf(AssertionError.class);
    }
  }

  @Test
  void shrinkingKeepsOnlyWhatTheFailureNeeds() {
    Predicate<Scenario> matchesTwo =
        scenario ->
            Oracle.answers(scenario).values().stream()
                .flatMap(answer -> answer.matches().stream())
                .anyMatch(match -> match.cut().size() == 2);
    Scenario failing =
        LongStream.range(0, 100)
            .mapToObj(seed -> Scenarios.generate(seed, Shape.SMALL))
            .filter(matchesTwo)
            .findFirst()
            .orElseThrow();
    Scenario shrunk = Shrinker.shrink(failing, matchesTwo, 1000);
    assertThat(shrunk).matches(matchesTwo);
    assertThat(shrunk.watches()).hasSize(1);
    assertThat(shrunk.steps()).hasSizeLessThan(5);
  }

  private static Term up(String process) {
    return new Term(false, false, "up", null, process);
  }

  private Answer answer(Long within, Long since, Term... terms) {
    return answer(new Watch("w", List.of(terms), within, since));
  }

  private Answer answer(Watch watch) {
    return Oracle.answers(new Scenario(steps, List.of(watch))).get(watch.name());
  }

  private void set(String process, String flag, boolean value) {
    add(process, new Step.SetFlag(new FlagId(flag, null), value));
  }

  private void add(String process, Step.Op op) {
    steps.add(new Step(process, op, 10L * steps.size()));
  }
}
