package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Clocks.Distance;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;

/** Which processes can have a part in a watch, and what such a part starts with. */
public final class Participants {
  private final RunIndex run;
  private final Condition condition;
  private final List<Term> named;
  private final Collection<List<Term>> variable;

  // By timeline. The answer changes only when a process declares a flag.
  private final BitSet included = new BitSet();
  private final BitSet unraised = new BitSet();
  private final BitSet refused = new BitSet();
  private final Int2IntHashMap declaredWhenAsked = new Int2IntHashMap(-1);

  private final List<Timeline> admitted = new ArrayList<>(0);
  private int openedSeen;

  Participants(RunIndex run, Condition condition) {
    this.run = run;
    this.condition = condition;
    Map<Boolean, List<Term>> terms =
        condition.terms().stream()
            .collect(Collectors.partitioningBy(Participants::choosesProcesses));
    named = terms.getOrDefault(false, List.of());
    variable =
        terms.getOrDefault(true, List.of()).stream()
            .collect(Collectors.groupingBy(t -> t.counts() ? t : t.process()))
            .values();
  }

  private static boolean choosesProcesses(Term term) {
    return term.process() instanceof Variable || term.counts();
  }

  /** Whether any process could come to have a part, by declaring a flag. */
  boolean isOpenToAll() {
    return !variable.isEmpty();
  }

  /**
   * Whether each instance is about a single process, so that no other can matter to it. A lone
   * TWICE needs no history for others either, nor does ONCE if no term can end, and CYCLE looks out
   * for late arcs itself.
   */
  boolean isSolo() {
    if (condition.hasCycle()
        || (condition.terms().size() == 1 && condition.terms().get(0).isTwice())) {
      return true;
    }
    if (condition.hasOnce()) {
      return condition.terms().stream().allMatch(term -> term.once() && !term.negated());
    }
    return named.stream().map(Term::process).distinct().count() + variable.size() == 1
        && condition.terms().stream().noneMatch(t -> t.process() instanceof Glob || t.counts());
  }

  /** Whether a process of this name could have a part, whatever flags it declares. */
  public boolean admits(String name) {
    for (Term term : condition.terms()) {
      if (condition.applies(term, name)) {
        return true;
      }
    }
    return false;
  }

  /** The processes whose names it {@link #admits}, in the order of their opening. It only grows. */
  public List<Timeline> admitted() {
    for (; openedSeen < run.opened().size(); openedSeen++) {
      Timeline process = run.opened().get(openedSeen);
      if (admits(process.process())) {
        admitted.add(process);
      }
    }
    return admitted;
  }

  /** The names on the roster that could take part, and have neither a history nor a loss. */
  public Stream<String> absent() {
    return Objects.requireNonNullElse(run.facts().roster(), List.<String>of()).stream()
        .filter(name -> run.named(name).isEmpty())
        .filter(this::admits)
        .filter(name -> run.facts().losses().stream().noneMatch(l -> l.process().equals(name)));
  }

  /** The processes that it {@link #includes}. */
  List<Timeline> all() {
    return admitted().stream().filter(this::includes).toList();
  }

  /** Whether the watch names it, or it has declared a flag by which a variable could bind it. */
  boolean includes(Timeline process) {
    int number = process.number();
    if (!process.isOpened() || refused.get(number)) {
      return false;
    }
    if (!declaredWhenAsked.containsKey(number) && !admits(process.process())) {
      refused.set(number);
      return false;
    }
    int declared = process.declaredFlags();
    if (declaredWhenAsked.put(number, declared) != declared) {
      List<List<Term>> parts = of(process);
      included.set(number, !parts.isEmpty());
      unraised.set(number, parts.stream().anyMatch(Participants::holdsUnraised));
    }
    return included.get(number);
  }

  /** Whether a term is about it by its name or a glob, and leaves no choice. */
  boolean names(Timeline process) {
    return named.stream().anyMatch(term -> term.appliesTo(process.process()));
  }

  /** Whether the process has a part that holds with no flag raised. */
  boolean holdsUnraised(Timeline process) {
    return includes(process) && unraised.get(process.number());
  }

  private static boolean holdsUnraised(List<Term> part) {
    List<Term> plain = part.stream().filter(term -> !term.once()).toList();
    return !plain.isEmpty() && plain.stream().allMatch(Term::negated);
  }

  /** Whether only NOT ONCE can end, and FOR rules out all that ends by this time for a start. */
  boolean isTooEarly(long endMicros, long startMicros) {
    Long lasting = condition.forMicros();
    return lasting != null
        && condition.terms().stream().allMatch(Term::once)
        && endMicros < run.clocks().earliest(startMicros, lasting, Distance.APART);
  }

  /** Quicker than a look at its {@link #raisedFlags}, and true whenever it has raised one. */
  boolean hasRaisedAny(Timeline process) {
    for (Term term : condition.terms()) {
      int flag = run.flagNames().find(term.flag(), term.key() != null);
      if (!term.negated() && process.changeCount(flag, true) > 0) {
        return true;
      }
    }
    return false;
  }

  /** The flags that the process's parts need raised. */
  List<Integer> raisedFlags(Timeline process) {
    return of(process).stream()
        .flatMap(List::stream)
        .filter(term -> !term.negated())
        .map(term -> run.flagNames().find(term.flag(), term.key() != null))
        .distinct()
        .toList();
  }

  private List<List<Term>> of(Timeline process) {
    List<List<Term>> parts = new ArrayList<>();
    List<Term> own = named.stream().filter(term -> term.appliesTo(process.process())).toList();
    if (!own.isEmpty()) {
      parts.add(own);
    }
    for (List<Term> part : variable) {
      if (!condition.applies(part.get(0), process.process())) {
        continue;
      }
      List<Term> raised = part.stream().filter(term -> !term.negated() || term.once()).toList();
      if (holdsUnraised(part)
          || raised.stream()
              .anyMatch(t -> process.declares(run.flagNames().find(t.flag(), false)))) {
        parts.add(part);
      }
    }
    return parts;
  }
}
