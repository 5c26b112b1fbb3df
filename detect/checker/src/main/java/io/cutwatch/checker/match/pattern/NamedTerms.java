package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.watch.Name;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Spells out an instance's terms on named processes. In a pattern with quotas, the same term can be
 * a literal of one binding, a quota of a second and part of a glob of a third, so their ids differ.
 */
public final class NamedTerms implements LeastBinding.Spelling {
  private final RunIndex run;
  private final Synonyms synonyms;
  private final Map<Object, Collection<?>> spelled = new HashMap<>();

  private NamedTerms(RunIndex run, Synonyms synonyms) {
    this.run = run;
    this.synonyms = synonyms;
  }

  /** Of the instances that have the same terms as this one, that of the least binding. */
  public static Instance leastAlike(RunIndex run, Pattern pattern, Instance instance) {
    // With no key variable all bindings have the same quotas.
    boolean varies = pattern.allAtoms().anyMatch(atom -> atom.keyVariable() != Atom.NO_VARIABLE);
    boolean namesVary = varies && !instance.quotas().stream().allMatch(Quota::counts);
    if (!namesVary && !pattern.synonyms().occurWithinAProcess()) {
      return instance;
    }
    var terms = new NamedTerms(run, pattern.synonyms());
    Binding least = LeastBinding.find(pattern, instance, terms, terms.bindableIn(instance));
    return least == null ? instance : new Instance(pattern, least);
  }

  /** Unless this binding has a variable on a named process, no other with its terms has. */
  private List<Timeline> bindableIn(Instance instance) {
    Set<Timeline> named =
        instance.quotas().stream()
            .flatMap(quota -> run.namedBy(quota.processes()).stream())
            .map(run::named)
            .filter(histories -> histories.size() == 1)
            .map(histories -> histories.get(0))
            .collect(Collectors.toSet());
    boolean any = instance.literals().stream().map(Literal::process).anyMatch(named::contains);
    return any ? List.copyOf(named) : List.of();
  }

  @Override
  public Collection<?> of(Object term) {
    return spelled.computeIfAbsent(
        term, first -> spell(first).stream().map(synonyms::meaningOf).toList());
  }

  private Collection<?> spell(Object term) {
    if (term instanceof Quota quota && !quota.counts()) {
      return run.namedBy(quota.processes()).stream()
          .map(name -> new Quota(new Name(name), quota.value()))
          .toList();
    }
    // A literal is about one history, and a name about any that has it.
    if (term instanceof Literal literal && run.named(literal.process().process()).size() == 1) {
      return List.of(new Quota(new Name(literal.process().process()), FlagValue.of(literal)));
    }
    return List.of(term);
  }
}
