package io.cutwatch.checker.match.results;

import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.Caveats;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds a watch to the {@link Caveats} that processes have declared of its flags. */
public final class CaveatCheck {
  private final RunIndex run;
  private final Condition condition;
  private final boolean isTimed;

  /** Each group has the markers of the same keys in several scopes. */
  private List<List<Integer>> rivalScopes = List.of();

  private boolean mayHideAnAbsence;
  private int declarations;

  /** {@code isTimed}: a match depends on how long its intervals last. */
  public CaveatCheck(RunIndex run, Condition condition, boolean isTimed) {
    this.run = run;
    this.condition = condition;
    this.isTimed = isTimed;
  }

  /** Why a match cannot be trusted, or null. */
  public @Nullable Flaw flawOf(Detection found) {
    for (Term term : condition.terms()) {
      if (term.negated() ? mayBeTrueIn(found, term) : mayHaveFallenIn(found, term)) {
        return Flaw.UNSURE_FLAG;
      }
    }
    surveyScopes();
    for (List<Integer> rivals : rivalScopes) {
      List<Timeline> members = membersOf(found);
      if (rivals.stream().filter(it -> members.stream().anyMatch(m -> m.declares(it))).count()
          > 1) {
        return Flaw.RIVAL_SCOPES;
      }
    }
    return null;
  }

  /** For the matches that a caveat may hide. */
  public List<Gap> gaps() {
    List<Gap> gaps = new ArrayList<>(0);
    if (condition.terms().stream().anyMatch(term -> !term.negated() && mayHaveBeenTrue(term))) {
      gaps.add(Flaw.UNSURE_FLAG.gap());
    }
    surveyScopes();
    if (mayHideAnAbsence) {
      gaps.add(Flaw.RIVAL_SCOPES.gap());
    }
    return gaps;
  }

  private int marker(String name) {
    return run.flagNames().find(name, false);
  }

  private boolean mayBeTrueIn(Detection found, Term term) {
    int marker = marker(Caveats.mayBeTrue(term.flag()));
    return marker != FlagNames.NONE
        && membersOf(found).stream()
            .anyMatch(each -> each.declares(marker) && condition.applies(term, each.process()));
  }

  private boolean mayHaveBeenTrue(Term term) {
    int marker = marker(Caveats.mayBeTrue(term.flag()));
    return marker != FlagNames.NONE
        && run.opened().stream()
            .filter(each -> condition.applies(term, each.process()))
            .anyMatch(each -> each.totalChanges(marker, true) > each.totalChanges(marker, false));
  }

  /** A match stands if it would with the interval ending at the marker's rise. */
  private boolean mayHaveFallenIn(Detection found, Term term) {
    int marker = marker(Caveats.mayBeFalse(term.flag()));
    if (marker == FlagNames.NONE || term.isTwice() || term.once()) {
      return false;
    }
    for (CutEntry entry : found.cut()) {
      Timeline member = timelineOf(entry);
      if (condition.applies(term, member.process())
          && run.firstRaises().stream()
              .filter(first -> first.flag() == marker && first.timeline() == member)
              .anyMatch(
                  first -> isTimed || heardOf(entry, found) >= member.positionAt(first.time()))) {
        return true;
      }
    }
    return false;
  }

  /** The latest position of the entry's history that any start of the match follows. */
  private static long heardOf(CutEntry entry, Detection found) {
    return Stream.concat(Stream.ofNullable(found.join()), found.cut().stream().map(CutEntry::clock))
        .mapToLong(clock -> clock.getOrDefault(entry.process(), 0L))
        .reduce(entry.from(), Math::max);
  }

  private List<Timeline> membersOf(Detection found) {
    return found.cut().stream().map(this::timelineOf).toList();
  }

  private Timeline timelineOf(CutEntry entry) {
    return run.timeline(HistoryIds.parse(entry.history()));
  }

  private void surveyScopes() {
    FlagNames names = run.flagNames();
    if (declarations == names.declarations()) {
      return;
    }
    declarations = names.declarations();
    List<List<Integer>> found = new ArrayList<>();
    for (Term term : condition.terms()) {
      List<List<Integer>> rivals = names.rivalScopesOf(term.flag());
      rivals.stream().filter(group -> !found.contains(group)).forEachOrdered(found::add);
      // An owner in one scope would stand in for the one that the other lacks.
      mayHideAnAbsence |= term.negated() && !rivals.isEmpty();
    }
    rivalScopes = found;
  }
}
