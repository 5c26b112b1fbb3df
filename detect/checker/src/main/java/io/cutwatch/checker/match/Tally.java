package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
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

/** Counts how often one term came to hold. Only a term with a literal key needs its own scan. */
final class Tally {
  /** The changes of a literal key on one process. A roster that comes late may leave it out. */
  private static final class Scan {
    final Timeline process;
    final EventCursor cursor;
    long changes;

    Scan(RunIndex.FirstRaise first) {
      process = first.timeline();
      cursor = EventCursor.after(process, first.time() - 1);
    }
  }

  private final RunIndex run;
  private final Effort effort;
  private final Condition condition;
  private final Term term;
  private final List<Timeline> processes = new ArrayList<>();
  private final List<Scan> scans = new ArrayList<>();
  private int processesSeen;
  private @Nullable String suggested;
  private long suggestedAmong = -1;
  private int firstRaisesSeen;

  /** The changes in trimmed history that the index cannot count. */
  private long uncounted;

  Tally(Shard shard, Condition condition, Term term, long uncounted) {
    this.uncounted = uncounted;
    this.condition = condition;
    run = shard.run();
    effort = shard.effort();
    this.term = term;
  }

  /** Returns whether the effort ran out before the count was up to date. */
  boolean step() {
    if (!(term.key() instanceof Name key)) {
      return false;
    }
    if (firstRaisesSeen < run.firstRaises().size() && effort.exhausted()) {
      return true;
    }
    effort.spend((long) run.firstRaises().size() - firstRaisesSeen);
    Key wanted = Key.of(key.text());
    follow(run.firstRaises().size());
    for (Scan scan : scans) {
      EventCursor cursor = scan.cursor;
      int flag = cursor.hasNext() ? flag() : FlagNames.NONE;
      for (; cursor.hasNext(); cursor.skip()) {
        if (effort.exhausted()) {
          return true;
        }
        effort.spend(1);
        if (cursor.flag() == flag
            && cursor.raises() != term.negated()
            && cursor.key().equals(wanted)) {
          scan.changes++;
        }
      }
    }
    return false;
  }

  boolean hasPassed(Base base) {
    return !(term.key() instanceof Name)
        || (run.flagsFirstRaisedIn(base, firstRaisesSeen).noneMatch(flag -> flag == flag())
            && scans.stream().allMatch(scan -> scan.cursor.hasPassed(base)));
  }

  /**
   * {@code blind}: a trim came before the watch, and a base counts only the keys that it is asked
   * to.
   */
  TermCount count(boolean blind, boolean suggest) {
    admit(run.opened().size());
    Set<String> roster = run.roster();
    long held = uncounted;
    for (Scan scan : scans) {
      held += term.leavesOut(scan.process.process(), roster) ? 0 : scan.changes;
    }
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

  private void follow(int firstRaises) {
    int flag = flag();
    for (; firstRaisesSeen < firstRaises; firstRaisesSeen++) {
      RunIndex.FirstRaise first = run.firstRaises().get(firstRaisesSeen);
      if (first.flag() == flag && condition.applies(term, first.timeline().process())) {
        scans.add(new Scan(first));
      }
    }
  }

  void save(Saver out) {
    out.put(firstRaisesSeen).put(uncounted);
    scans.forEach(scan -> scan.cursor.save(out.put(scan.changes)));
  }

  void load(Loader in) {
    follow(in.nextInt());
    uncounted = in.nextLong();
    for (Scan scan : scans) {
      scan.changes = in.nextLong();
      scan.cursor.load(in);
    }
  }
}
