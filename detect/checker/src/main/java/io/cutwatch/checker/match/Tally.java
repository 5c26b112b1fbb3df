package io.cutwatch.checker.match;

import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.TermCount;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Counts how often one term came to hold. */
final class Tally {
  private final RunIndex run;
  private final KeyCounts keys;
  private final Condition condition;
  private final Term term;
  private final List<Timeline> processes = new ArrayList<>();
  private int processesSeen;
  private @Nullable String suggested;
  private long suggestedAmong = -1;

  /** The changes in trimmed history that the index cannot count. */
  private long uncounted;

  Tally(RunIndex run, KeyCounts keys, Condition condition, Term term, long uncounted) {
    this.uncounted = uncounted;
    this.condition = condition;
    this.run = run;
    this.keys = keys;
    this.term = term;
  }

  /**
   * {@code blind}: a trim came before the watch, and a base counts only the keys that it is asked
   * to.
   */
  TermCount count(boolean blind, boolean suggest) {
    admit(run.opened().size());
    Set<String> roster = run.roster();
    long held = uncounted + keys.of(term);
    for (Timeline process : processes) {
      if (term.leavesOut(process.process(), roster)) {
        continue;
      }
      held += term.key() instanceof Name ? 0 : process.totalChanges(flag(), !term.negated());
      held += term.negated() ? process.breaks().freshStarts() : 0;
    }
    return new TermCount(
        term.toString(),
        held,
        blind && term.key() instanceof Name,
        suggest ? keptSuggestion() : null);
  }

  /** It compares the name with every other, so it is made again only when there are more. */
  private @Nullable String keptSuggestion() {
    long among =
        (long) run.flagNames().all().size() + run.firstRaises().size() + run.opened().size();
    if (among != suggestedAmong) {
      suggestedAmong = among;
      suggested = suggestion();
    }
    return suggested;
  }

  /** For a flag that no process ever raised, what the user may have meant. */
  private @Nullable String suggestion() {
    String name = term.flag();
    boolean keyed = term.key() != null;

    if (wasRaised(name, !keyed)) {
      return Names.spell(name) + (keyed ? "" : "[KEY]");
    }
    List<String> declared = run.flagNames().all().stream().sorted().toList();
    String raised =
        NearestName.of(
            name,
            declared.stream().filter(n -> wasRaised(n, false) || wasRaised(n, true)).toList());
    String nearest =
        raised != null || flag() != FlagNames.NONE ? raised : NearestName.of(name, declared);
    return nearest == null ? null : Names.spell(nearest);
  }

  boolean wasRaised() {
    return wasRaised(term.flag(), term.key() != null);
  }

  private boolean wasRaised(String name, boolean keyed) {
    int flag = run.flagNames().find(name, keyed);
    return run.hasFirstRaise(flag)
        || run.opened().stream().anyMatch(process -> process.totalChanges(flag, true) > 0);
  }

  private int flag() {
    return run.flagNames().find(term.flag(), term.key() != null);
  }

  private void admit(int count) {
    for (; processesSeen < count; processesSeen++) {
      Timeline process = run.opened().get(processesSeen);
      if (condition.applies(term, process.process())) {
        processes.add(process);
      }
    }
  }

  void save(Saver out) {
    out.put(uncounted);
  }

  void load(Loader in) {
    uncounted = in.nextLong();
  }
}
