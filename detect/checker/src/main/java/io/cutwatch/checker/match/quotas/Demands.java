package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.FlagValue;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Quota;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Glob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the instances of a pattern with quotas into {@link Demand}s on the run's histories. */
final class Demands {
  private final RunIndex run;
  private final Map<Integer, Lanes> holds;
  private final boolean findsOutages;
  private final Map<Glob, List<Timeline>> members = new HashMap<>();
  private final Map<Glob, Demand> onRoster = new HashMap<>();
  private int processesSeen;
  private @Nullable Instance latest;
  private List<Demand> ofLatest = List.of();

  /** {@code holds} go by the place of their terms among the quotas. */
  Demands(RunIndex run, Map<Integer, Lanes> holds, boolean findsOutages) {
    this.findsOutages = findsOutages;
    this.holds = holds;
    this.run = run;
  }

  /** In an order that depends only on the instance, with the largest count last. */
  List<Demand> of(Instance instance) {
    if (processesSeen != run.opened().size()) {
      processesSeen = run.opened().size();
      members.clear();
      onRoster.clear();
      latest = null;
    }
    if (latest == null
        || latest.idHigh() != instance.idHigh()
        || latest.idLow() != instance.idLow()) {
      latest = instance;
      ofLatest = list(instance);
    }
    return ofLatest;
  }

  private List<Demand> list(Instance instance) {
    List<Demand> demands = new ArrayList<>();
    // Without the implied ones, bindings that are reported as one instance find the same match.
    List<Literal> own =
        instance.literals().stream().filter(each -> !instance.implies(each, run)).toList();
    for (List<Literal> part : Instance.partsOf(own)) {
      List<FlagValue> values = part.stream().map(FlagValue::of).toList();
      demands.add(new Demand(1, List.of(part.get(0).process()), values));
    }
    demands.sort(Comparator.comparing(each -> each.processes().get(0), LeastBinding.BY_NAME));
    List<Quota> quotas =
        instance.quotas().stream()
            .distinct()
            .sorted(Comparator.comparingLong(q -> q.hash(0)))
            .toList();
    Map<String, List<FlagValue>> named = new TreeMap<>();
    for (Quota quota : quotas) {
      if (quota.processes() instanceof AtLeast some) {
        demands.add(
            new Demand(
                some.count(),
                membersOf(some.glob()),
                List.of(quota.value()),
                some.glob(),
                holds.get(instance.quotas().indexOf(quota)),
                findsOutages && quota.value().negated()));
      } else if (quota.processes() instanceof AllBut most) {
        Demand all = onRoster.computeIfAbsent(most.glob(), this::allNamedBy);
        demands.add(
            new Demand(
                all.count() - most.count(),
                all.processes(),
                List.of(quota.value()),
                most.glob(),
                null,
                true));
      }
      for (String name : run.namedBy(quota.processes())) {
        named.computeIfAbsent(name, first -> new ArrayList<>()).add(quota.value());
      }
    }
    named.forEach(
        (name, values) -> demands.add(new Demand(1, List.copyOf(run.named(name)), values)));
    demands.sort(Comparator.comparingInt(Demand::count));
    return demands;
  }

  private Demand allNamedBy(Glob glob) {
    List<String> names = run.namedBy(glob);
    return new Demand(
        names.size(), names.stream().flatMap(name -> run.named(name).stream()).toList(), List.of());
  }

  private List<Timeline> membersOf(Glob glob) {
    return members.computeIfAbsent(glob, first -> List.copyOf(run.globMatches().of(glob)));
  }
}
