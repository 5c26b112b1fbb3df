package io.cutwatch.checker.match.gauges;

import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.quotas.CandidateSources;
import io.cutwatch.checker.match.quotas.Suppliers;
import io.cutwatch.checker.match.quotas.Sweep;
import io.cutwatch.checker.match.quotas.SweepDecider;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import java.util.List;
import java.util.Map;

/** Decides the instances of a pattern that compares two processes, each by a {@link PairSweep}. */
final class PairDecider extends SweepDecider {
  private final Pairing pairing;

  PairDecider(Join.Context context, Pairing pairing, Outset outset) {
    super(context, outset, Map.of());
    this.pairing = pairing;
  }

  @Override
  public boolean propose(Instance instance, Binding binding) {
    // An instance whose sides can change places is proposed both ways round.
    if (!pairing.hasSuspects(binding)
        || !instance.parts().stream().allMatch(this::mayHold)
        || LeastBinding.swapsSides(context.pattern(), instance, binding)) {
      return context.watch().isDetected(instance);
    }
    Newcomer newcomer = context.index().newcomer();
    SweepPosition start = SweepPosition.of(newcomer.process(), newcomer.start());
    return propose(instance, binding, start, newcomer.process(), () -> false);
  }

  /** A join looks at each raised flag alone, so a flag under NOT would bring a sweep each time. */
  private boolean mayHold(List<Literal> part) {
    return part.stream().noneMatch(Literal::negated) || Suppliers.maySupply(context, part);
  }

  @Override
  protected SeekableIntervals intervalsOf(List<Literal> part, long through) {
    return new ValuedIntervals(context, pairing, part, through);
  }

  @Override
  protected Sweep sweep(
      Instance instance, Binding binding, CandidateSources sources, SweepPosition from) {
    return new PairSweep(context, pairing, elimination(), instance, binding, sources, from);
  }
}
