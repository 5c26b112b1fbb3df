package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.cycles.CycleMatcher;
import io.cutwatch.checker.match.elimination.HistoryChoices;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.fixed.FixedMatcher;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.variables.Member;
import io.cutwatch.checker.match.variables.Members;
import io.cutwatch.checker.match.variables.VariableMatcher;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What a checker's matchers do: all of a watch's work, or one of the two halves of a pool's. */
sealed interface Role {
  /** The matcher for one choice of histories. {@code mayDecide} is as for a {@link Member}. */
  Matcher newMatcher(
      WatchContext watch, Pattern pattern, List<Timeline> cast, BooleanSupplier mayDecide);

  default List<List<Timeline>> castsAmong(HistoryChoices choices) {
    return choices.casts();
  }

  /** The role of a scout of these matchers. */
  default Role forScoutOf(Matchers scouted) {
    return this;
  }

  /** A watch that finds and decides its own instances. */
  record Alone() implements Role {
    @Override
    public Matcher newMatcher(
        WatchContext watch, Pattern pattern, List<Timeline> cast, BooleanSupplier mayDecide) {
      if (watch.origin().condition().hasCycle()) {
        return new CycleMatcher(watch, pattern);
      }
      return pattern.variables().isEmpty()
              && !pattern.hasQuotas()
              && !pattern.hasGauges()
              && !pattern.hasOnce()
          ? new FixedMatcher(watch, pattern)
          : new VariableMatcher(watch, pattern);
    }
  }

  /** A part of a pool. It has no findings, and proposes instances to its members. */
  record OfPool(Members members) implements Role {
    @Override
    public Matcher newMatcher(
        WatchContext watch, Pattern pattern, List<Timeline> cast, BooleanSupplier mayDecide) {
      return new VariableMatcher(watch, pattern, members);
    }

    @Override
    public List<List<Timeline>> castsAmong(HistoryChoices choices) {
      return List.of(choices.firstCast());
    }
  }

  /** A watch that decides what its pool proposes. */
  record InPool(Members fellows, long id) implements Role {
    @Override
    public Matcher newMatcher(
        WatchContext watch, Pattern pattern, List<Timeline> cast, BooleanSupplier mayDecide) {
      // A namesake may come when the pool has passed what the other processes did.
      boolean first =
          cast.stream().allMatch(each -> watch.run().named(each.process()).get(0) == each);
      return first && !pattern.hasQuotas()
          ? new Member(id, watch, pattern, fellows, mayDecide)
          : new Alone().newMatcher(watch, pattern, cast, mayDecide);
    }

    /** The pool has a scout of its own, so this one's members get no proposals. */
    @Override
    public Role forScoutOf(Matchers scouted) {
      var none = new Members();
      none.scoutedBy(() -> scouted.members().allMatch(Member::isSettled), () -> {});
      return new InPool(none, id);
    }
  }
}
