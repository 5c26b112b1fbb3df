package io.cutwatch.checker.match.quotas;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import java.util.List;
import java.util.Map;

/** Decides the instances of a pattern with quotas, and spares most starts their sweep. */
public final class QuotaDecider extends SweepDecider {
  private final Suppliers suppliers;
  private final boolean positive;
  private final List<Refutation> refutations;

  /** Shows, without a look at every process, that some starts of an instance complete no match. */
  public interface Refutation {
    /** For all those so far whose wall times are at least this, or all but the index's newcomer. */
    boolean refutes(Binding binding, long leastWall, boolean butTheNewcomer);
  }

  /** {@code holds} go by the place of their terms among the loose atoms. */
  public QuotaDecider(
      Join.Context context,
      Outset outset,
      Map<Integer, Lanes> holds,
      List<? extends Refutation> refutations) {
    super(context, outset, holds);
    this.refutations = List.copyOf(refutations);
    suppliers = new Suppliers(context, tools);
    positive = context.pattern().allAtoms().noneMatch(Atom::negated);
  }

  @Override
  public boolean propose(Instance instance, Binding binding) {
    return propose(instance, binding, false);
  }

  /** The same, where the newcomer may be a hold that has been counted with the others. */
  public boolean propose(Instance instance, Binding binding, boolean areHoldsCounted) {
    Newcomer newcomer = context.index().newcomer();
    return propose(
        instance,
        binding,
        SweepPosition.inCount(newcomer.process(), newcomer.start()),
        newcomer.process(),
        () -> suppliers.areTooFew(demands.of(instance), areHoldsCounted));
  }

  /** The same for any starts from this one on. */
  public boolean propose(Instance instance, Binding binding, SweepPosition first) {
    return propose(instance, binding, first, null, () -> false);
  }

  @Override
  public void took(Change change) {
    suppliers.took(change);
  }

  @Override
  boolean mayMatchBefore(Instance instance, SweepPosition moment) {
    return !suppliers.areTooFewBefore(demands.of(instance), moment)
        && super.mayMatchBefore(instance, moment);
  }

  @Override
  boolean refutes(Instance instance, Binding binding, long leastWall, boolean butTheNewcomer) {
    return (leastWall != NO_WALL && suppliers.endedTooSoon(demands.of(instance), leastWall))
        || refutations.stream().anyMatch(each -> each.refutes(binding, leastWall, butTheNewcomer));
  }

  @Override
  protected Sweep sweep(
      Instance instance, Binding binding, CandidateSources sources, SweepPosition from) {
    return new QuotaSweep(tools, instance, binding, sources, from, positive);
  }
}
