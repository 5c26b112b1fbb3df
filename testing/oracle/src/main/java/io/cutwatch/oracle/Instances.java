package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Lists a watch's instances by trying every binding. It skips those that need an unraised flag. */
final class Instances {
  private final Execution execution;
  private final Watch watch;
  private final List<String> variables;
  private final Set<String> processVariables = new HashSet<>();
  private final Set<String> keys;
  private final Map<Watch.Term, List<String>> namedProcesses = new HashMap<>();
  private final Map<String, String> binding = new HashMap<>();
  private final Map<Set<Fact>, List<Map<String, String>>> found = new LinkedHashMap<>();
  private final Map<Set<Fact>, Set<Fact>> byMeaning = new HashMap<>();
  private long triesLeft = Long.MAX_VALUE;

  /** Each instance's facts, with every binding that gives them. Variables lose their {@code $}. */
  static Map<Set<Fact>, List<Map<String, String>>> of(Execution execution, Watch watch) {
    Instances instances = new Instances(execution, watch);
    instances.bindFrom(0);
    return instances.found;
  }

  /** Whether so many are enough, and a few tries for each. */
  static boolean areAtMost(int most, Execution execution, Watch watch) {
    Instances instances = new Instances(execution, watch);
    instances.triesLeft = 20L * most;
    instances.bindFrom(0);
    return instances.triesLeft > 0 && instances.found.size() <= most;
  }

  private Instances(Execution execution, Watch watch) {
    this.execution = execution;
    this.watch = watch;
    variables = watch.terms().stream().flatMap(t -> t.variables().stream()).distinct().toList();
    for (Watch.Term term : watch.terms()) {
      if (Watch.isVariable(term.process())) {
        processVariables.add(term.process());
      } else {
        namedProcesses.put(term, term.processesIn(execution.roster()));
      }
    }
    keys = keysIn(execution);
  }

  static Set<String> keysIn(Execution execution) {
    return execution.roster().stream()
        .flatMap(process -> execution.everRaised(process).stream())
        .map(FlagId::key)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void bindFrom(int next) {
    if (triesLeft-- <= 0) {
      return;
    }
    Set<Fact> facts = factsSoFar();
    if (!watch.constraints().stream().allMatch(constraint -> constraint.allows(binding))
        || facts.stream()
            .anyMatch(
                f ->
                    f.value()
                        && !execution
                            .everRaised(f.process())
                            .containsAll(GaugeTest.sourcesOf(f.flag())))) {
      return;
    }
    if (next == variables.size()) {
      Map<String, String> named = new TreeMap<>();
      binding.forEach((variable, value) -> named.put(variable.substring(1), value));
      found.computeIfAbsent(asFirstSpelled(facts), same -> new ArrayList<>()).add(named);
      return;
    }
    String variable = variables.get(next);
    boolean isProcess = processVariables.contains(variable);
    for (String value : isProcess ? execution.roster() : keysFor(variable, watch, keys)) {
      if (!isProcess || processVariables.stream().noneMatch(v -> value.equals(binding.get(v)))) {
        binding.put(variable, value);
        bindFrom(next + 1);
        binding.remove(variable);
      }
    }
  }

  private Set<Fact> asFirstSpelled(Set<Fact> facts) {
    Set<Fact> meaning =
        facts.stream()
            .map(fact -> new Fact(fact.process(), GaugeTest.meaningOf(fact.flag()), fact.value()))
            .collect(Collectors.toSet());
    Set<Fact> swapped = byMeaning.get(Pairs.withSidesSwapped(meaning));
    return swapped == null ? byMeaning.computeIfAbsent(meaning, first -> facts) : swapped;
  }

  /** For a part of a key, the values that it has in the keys that were raised. */
  static Set<String> keysFor(String variable, Watch watch, Set<String> keys) {
    for (Watch.Term term : watch.terms()) {
      List<String> parts = term.keyParts();
      if (!term.negated() && parts.size() > 1 && parts.contains(variable)) {
        return keys.stream()
            .map(key -> key.split(",", -1))
            .filter(values -> values.length == parts.size())
            .map(values -> values[parts.indexOf(variable)])
            .collect(Collectors.toCollection(TreeSet::new));
      }
    }
    return keys;
  }

  private Set<Fact> factsSoFar() {
    Set<Fact> facts = new HashSet<>();
    for (Watch.Term term : watch.terms()) {
      if (binding.keySet().containsAll(term.variables())) {
        FlagId flag = new FlagId(term.flag(), term.keyBy(this::valueOf));
        for (String process : namedProcesses.getOrDefault(term, List.of(valueOf(term.process())))) {
          facts.add(new Fact(process, flag, !term.negated()));
        }
      }
    }
    return facts;
  }

  private String valueOf(String operand) {
    return binding.getOrDefault(operand, operand);
  }
}
