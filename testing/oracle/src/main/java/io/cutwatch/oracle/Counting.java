package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The right answer to a watch with AT LEAST, by trying every choice of processes. */
public final class Counting {
  /** The earliest match on one choice of processes, and the answer to the watch that names them. */
  public record Choice(Answer answer, Match match) {
    /** Whether each interval is one of the other's, or ended before one of those began. */
    public boolean precedes(Choice other) {
      var later = other.match.cut().values();
      return !later.containsAll(match.cut().values())
          && match.cut().values().stream()
              .allMatch(own -> later.stream().anyMatch(each -> isNoLater(own, each)));
    }

    private boolean isNoLater(Interval own, Interval other) {
      return own.equals(other) || answer.execution().clock(other, own.process()) >= own.until();
    }
  }

  private final Watch watch;
  private final List<String> roster;
  private final Map<Set<Watch.Term>, List<Choice>> choices = new HashMap<>();

  /** {@code oracle} is one of {@link Oracle}'s methods. */
  public Counting(Scenario scenario, Watch watch, Function<Scenario, Map<String, Answer>> oracle) {
    this.watch = watch;
    roster = scenario.roster();
    List<Watch> named = new ArrayList<>();
    expand(List.of(), 0, named);
    for (Answer answer : oracle.apply(new Scenario(scenario.steps(), named)).values()) {
      for (Match match : answer.matches()) {
        match.bindings().stream()
            .map(this::instanceOf)
            .distinct()
            .forEach(
                instance ->
                    choices
                        .computeIfAbsent(instance, first -> new ArrayList<>())
                        .add(new Choice(answer, match)));
      }
    }
  }

  private void expand(List<Watch.Term> done, int next, List<Watch> into) {
    if (next == watch.terms().size()) {
      into.add(watch.withTerms(done).withName(watch.name() + " " + into.size()));
      return;
    }
    Watch.Term term = watch.terms().get(next);
    if (term.atLeast() == 0) {
      expand(with(done, term), next + 1, into);
    } else {
      List<String> processes = term.processesIn(roster);
      choose(
          done,
          next,
          processes,
          isAtMost(term) ? processes.size() - term.atLeast() + 1 : term.atLeast(),
          into);
    }
  }

  private void choose(
      List<Watch.Term> done, int at, List<String> left, int count, List<Watch> into) {
    if (count == 0) {
      expand(done, at + 1, into);
      return;
    }
    Watch.Term term = watch.terms().get(at);
    for (int i = 0; i < left.size(); i++) {
      List<Watch.Term> more =
          with(
              done,
              new Watch.Term(
                  false, term.negated() != isAtMost(term), term.flag(), term.key(), left.get(i)));
      choose(more, at, left.subList(i + 1, left.size()), count - 1, into);
    }
  }

  private static boolean isAtMost(Watch.Term term) {
    return term.count() == Watch.Term.Count.FEWER;
  }

  private static List<Watch.Term> with(List<Watch.Term> terms, Watch.Term last) {
    return Stream.concat(terms.stream(), Stream.of(last)).toList();
  }

  /** The terms that a binding gives. Its variables are named without their {@code $}. */
  public Set<Watch.Term> instanceOf(Map<String, String> binding) {
    Function<String, String> value =
        text -> Watch.isVariable(text) ? binding.getOrDefault(text.substring(1), text) : text;
    return watch.terms().stream()
        .flatMap(t -> t.all() ? t.processesIn(roster).stream().map(t::on) : Stream.of(t))
        .map(
            t ->
                new Watch.Term(
                    false,
                    t.atLeast(),
                    t.negated(),
                    unsided(t.flag()),
                    t.keyBy(value),
                    value.apply(t.process()),
                    t.count()))
        .map(Counting::meaningOf)
        .collect(Collectors.toSet());
  }

  private static Watch.Term meaningOf(Watch.Term ground) {
    FlagId meaning = GaugeTest.meaningOf(new FlagId(ground.flag(), ground.key()));
    return ground.withFlag(meaning.name()).withKey(meaning.key());
  }

  /** A right side that can change places with the left one goes by that one's name. */
  private String unsided(String flag) {
    return watch.terms().stream()
        .map(Watch.Term::flag)
        .filter(left -> GaugeTest.canSwap(left, flag))
        .findFirst()
        .orElse(flag);
  }

  /** The instances that have a match. */
  public Set<Set<Watch.Term>> instances() {
    return choices.keySet();
  }

  public List<Choice> choices(Map<String, String> binding) {
    return choices.getOrDefault(instanceOf(binding), List.of());
  }
}
