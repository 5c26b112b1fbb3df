package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.once.OnceTerms;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes first rises newcomers, and lets through only the proposals that ONCE leaves a chance. */
final class OnceProposals {
  final OnceTerms terms;

  private final Newcomer newcomer;
  private final Consumer<Binding> propose;
  private final @Nullable Postponements postponements;

  /** The derived flags that the index needs, since a join looks them up or checks their keys. */
  private final BitSet indexed = new BitSet();

  /**
   * The only plain term, if all the others have NOT ONCE. Once one of its rises comes too late, so
   * do all later ones with that key and process, and the index need not have them.
   */
  private final @Nullable Atom lone;

  private final Binding spare;

  /** {@code propose} gets those that were put off. */
  OnceProposals(Join.Context context, Share share, Consumer<Binding> propose) {
    this.propose = propose;
    WatchContext watch = context.watch();
    Pattern pattern = context.pattern();
    newcomer = context.index().newcomer();
    terms = new OnceTerms(watch, pattern, share, context.index());
    postponements = Postponements.of(watch, pattern, terms, newcomer);
    spare = new Binding(pattern);
    List<Atom> others =
        pattern.allAtoms().filter(atom -> !atom.isOnce() || !atom.negated()).toList();
    boolean isLone =
        others.size() == 1
            && others.equals(pattern.triggers())
            && !others.get(0).isOnce()
            && !pattern.hasGauges()
            && watch.origin().condition().orders().isEmpty();
    lone = isLone ? others.get(0) : null;
    if (pattern.triggers().size() > 1 || !watch.origin().condition().orders().isEmpty()) {
      pattern.triggers().stream().filter(Atom::isOnce).forEach(atom -> indexed.set(atom.flag()));
    }
  }

  /** As {@link OnceTerms#prefetch}. */
  List<Change> prefetch(List<Change> changes) {
    List<Change> left = terms.prefetch(changes, indexed);
    return lone == null ? left : List.of();
  }

  /** Returns whether the change is of no use to anything else. */
  boolean take(Change change, Consumer<Change> raiseInIndex, LongConsumer fell, Proposer proposer) {
    if (postponements != null) {
      postponements.passTo(change.wall());
    }
    Change inGroup = terms.takeForGroup(change, fell);
    Change first = terms.take(change);
    Change rise = first == null ? inGroup : first;
    if (first != null && indexed.get(first.flag())) {
      raiseInIndex.accept(first);
    } else if (rise != null && proposer.wantsRises(rise.flag())) {
      newcomer.arrive(rise);
      proposer.begin(Proposer.Kind.RISE, rise.flag(), rise.key().text(), Scratch.NULL);
    }
    return terms.usesUp(change) || (lone != null && comesTooLate(change, lone));
  }

  private boolean comesTooLate(Change change, Atom term) {
    if (!change.raises() || change.flag() != term.flag()) {
      return false;
    }
    newcomer.arrive(change);
    spare.undo(0);
    return spare.bind(term, change.process(), change.key().text())
        && terms.ruleOut(spare, newcomer);
  }

  /** False if the newcomer's proposal is ruled out, or has been put off. */
  boolean mayMatchNow(Binding binding) {
    return !terms.ruleOut(binding, newcomer)
        && (postponements == null || !postponements.add(binding));
  }

  /** Takes up what was put off until now. Returns false if it had to stop. */
  boolean takeDue() {
    return postponements == null || postponements.release(propose);
  }

  /** The same when no change is left to take, since time passes without any too. */
  boolean catchUp() {
    if (postponements != null) {
      postponements.passToLastSighting();
    }
    return takeDue();
  }

  boolean hasAnyDue() {
    return postponements != null && postponements.hasAnyDue();
  }

  boolean hasPostponed() {
    return postponements != null && !postponements.isEmpty();
  }

  void save(Saver out) {
    terms.save(out);
    if (postponements != null) {
      postponements.save(out);
    }
  }

  void load(Loader in) {
    terms.load(in);
    if (postponements != null) {
      postponements.load(in);
    }
  }
}
