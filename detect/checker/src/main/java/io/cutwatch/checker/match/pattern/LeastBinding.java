package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.derived.PairedGauge;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.KeyParts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Of the bindings that give one instance, picks the first by name, so that all checkers agree. */
public final class LeastBinding {
  public static final Comparator<Timeline> BY_NAME = Timeline.BY_NAME;

  /** Many interchangeable variables could make the search long; any binding is still right. */
  private static final int MAX_TRIES = 20_000;

  /** The terms that a {@link Literal} or a {@link Quota} counts as. */
  @FunctionalInterface
  interface Spelling {
    Collection<?> of(Object term);
  }

  private final Pattern pattern;
  private final Spelling spelling;
  private final Set<Object> terms = new HashSet<>();
  private final List<Timeline> processes;
  private final List<String> keys;
  private final List<KeyShape> raisedShapes = new ArrayList<>();
  private final Binding binding;
  private int tries;

  private LeastBinding(
      Pattern pattern, Instance instance, Spelling spelling, List<Timeline> others) {
    this.pattern = pattern;
    this.spelling = spelling;
    Set<Timeline> sortedProcesses = new TreeSet<>(BY_NAME);
    sortedProcesses.addAll(others);
    Set<String> sortedKeys = new TreeSet<>();
    for (Literal literal : instance.literals()) {
      terms.addAll(spelling.of(literal));
      sortedProcesses.add(literal.process());
      sortedKeys.addAll(pattern.synonyms().keysOf(FlagValue.of(literal)));
    }
    for (Quota quota : instance.quotas()) {
      terms.addAll(spelling.of(quota));
      sortedKeys.addAll(pattern.synonyms().keysOf(quota.value()));
    }
    if (!pattern.dividedShapes().isEmpty()) {
      List.copyOf(sortedKeys).forEach(key -> sortedKeys.addAll(KeyParts.split(key)));
      pattern.triggers().stream()
          .filter(atom -> atom.keyVariable() < Atom.NO_VARIABLE)
          .map(pattern::shapeOf)
          .distinct()
          .forEach(raisedShapes::add);
    }
    processes = new ArrayList<>(sortedProcesses);
    keys = new ArrayList<>(sortedKeys);
    binding = new Binding(pattern);
  }

  public static Map<String, String> of(Pattern pattern, Instance instance, Binding known) {
    return of(pattern, instance, List.of(), known);
  }

  /** {@code implied}: terms that a binding may give as well, since the instance's quotas do. */
  public static Map<String, String> of(
      Pattern pattern, Instance instance, List<Literal> implied, Binding known) {
    Set<Object> dropped = new HashSet<>(implied);
    Spelling spelling = term -> dropped.contains(term) ? List.of() : List.of(term);
    List<Timeline> others = implied.stream().map(Literal::process).toList();
    Binding least = Objects.requireNonNullElse(find(pattern, instance, spelling, others), known);
    Map<String, String> values = new LinkedHashMap<>();
    Map<String, String> namesakes = new LinkedHashMap<>();
    boolean hasNamesakes = hasNamesakes(instance);
    for (int number = 0; number < pattern.variables().size(); number++) {
      if (pattern.proxies().isProxy(number)) {
        continue;
      }
      String variable = pattern.variables().get(number);
      Timeline process = pattern.isProcess(number) ? least.process(number) : null;
      String label = process == null || !hasNamesakes ? null : labelIfNeeded(process, instance);
      boolean isKey = label != null && pattern.isKey(variable);
      values.put(
          variable, label != null && !isKey ? label : Objects.requireNonNull(least.text(number)));
      if (isKey) {
        namesakes.put(Detection.WHICH_NAMESAKE + "$" + variable, label);
      }
    }
    if (values.isEmpty() || !hasNamesakes) {
      return values;
    }
    for (Atom atom : pattern.atoms()) {
      Timeline named = atom.flag() == Atom.EXISTS ? null : atom.process();
      String label = named == null ? null : labelIfNeeded(named, instance);
      if (named != null && label != null) {
        namesakes.put(Detection.WHICH_NAMESAKE + named.process(), label);
      }
    }
    values.putAll(namesakes);
    return values;
  }

  private static boolean hasNamesakes(Instance instance) {
    Map<String, Timeline> byName = new HashMap<>();
    return instance.literals().stream()
        .map(Literal::process)
        .anyMatch(each -> byName.computeIfAbsent(each.process(), any -> each) != each);
  }

  private static @Nullable String labelIfNeeded(Timeline process, Instance instance) {
    return differsFromANamesake(process, instance)
        ? CutEntry.label(process.process(), process.history())
        : null;
  }

  /** If so, the two in each other's place are another instance. */
  private static boolean differsFromANamesake(Timeline process, Instance instance) {
    List<Literal> all = instance.literals();
    return all.stream()
        .map(Literal::process)
        .filter(other -> other != process && other.process().equals(process.process()))
        .anyMatch(other -> !valuesOn(other, all).equals(valuesOn(process, all)));
  }

  private static Set<FlagValue> valuesOn(Timeline process, List<Literal> all) {
    return all.stream()
        .filter(each -> each.process() == process)
        .map(FlagValue::of)
        .collect(Collectors.toSet());
  }

  /**
   * Whether the instance's least binding has the two sides of its comparison the other way round.
   */
  public static boolean swapsSides(Pattern pattern, Instance instance, Binding binding) {
    Atom right = pattern.pairedAtoms().get(1);
    Binding least =
        PairedGauge.isMirror(right.flagName()) ? inAnySpelling(pattern, instance) : null;
    return least != null && !least.ground(right).equals(binding.ground(right));
  }

  /**
   * Whether a lesser binding gives the same terms in other words. That one has the same matches,
   * and is proposed for them too.
   */
  public static boolean respells(Pattern pattern, Instance instance) {
    Binding least =
        pattern.synonyms().occurWithinAProcess() ? inAnySpelling(pattern, instance) : null;
    return least != null && !new Instance(pattern, least).id().equals(instance.id());
  }

  private static @Nullable Binding inAnySpelling(Pattern pattern, Instance instance) {
    return find(pattern, instance, term -> List.of(pattern.synonyms().meaningOf(term)), List.of());
  }

  /** Null if the pattern, which must have few variables and terms, has no such instance. */
  public static @Nullable Binding giving(Pattern pattern, Instance instance) {
    return find(pattern, instance, List::of, List.of());
  }

  /**
   * Null if it gave up.
   *
   * @param others the processes that a variable may bind, beside those of the instance's literals
   */
  static @Nullable Binding find(
      Pattern pattern, Instance instance, Spelling spelling, List<Timeline> others) {
    var search = new LeastBinding(pattern, instance, spelling, others);
    return search.extend(0) ? search.binding : null;
  }

  /** Without this, each variable of a key would try every part before any is found wrong. */
  private boolean mayBePart(int variable, String text) {
    for (KeyShape shape : raisedShapes) {
      int place = shape.placeOf(variable);
      if (place >= 0
          && keys.stream()
              .map(KeyParts::split)
              .noneMatch(parts -> parts.size() == shape.size() && parts.get(place).equals(text))) {
        return false;
      }
    }
    return true;
  }

  private boolean extend(int variable) {
    if (tries++ > MAX_TRIES) {
      return false;
    }
    Set<Object> given = new HashSet<>();
    for (Atom atom : pattern.atoms()) {
      if (binding.covers(atom) && pattern.identifies(atom)) {
        given.addAll(spelling.of(binding.ground(atom)));
      }
    }
    for (Atom atom : pattern.looseAtoms()) {
      if (binding.keyOf(atom) != null && pattern.identifies(atom)) {
        given.addAll(spelling.of(binding.quota(atom)));
      }
    }
    if (!terms.containsAll(given)) {
      return false;
    }
    if (variable == pattern.variables().size()) {
      return given.size() == terms.size();
    }
    boolean isProcess = pattern.isProcess(variable);
    int mark = binding.mark();
    for (int i = 0; i < (isProcess ? processes.size() : keys.size()); i++) {
      boolean bound =
          isProcess
              ? binding.bindProcess(variable, processes.get(i))
              : mayBePart(variable, keys.get(i)) && binding.bindText(variable, keys.get(i));
      if (bound && extend(variable + 1)) {
        return true;
      }
      binding.undo(mark);
    }
    return false;
  }
}
