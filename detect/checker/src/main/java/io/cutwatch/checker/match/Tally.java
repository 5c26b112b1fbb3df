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
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts how often one term came to hold. Only a term with a literal key needs its own scan. */
final class Tally {
  private final RunIndex run;
  private final Effort effort;
  private final Term term;
  private final List<Timeline> processes = new ArrayList<>();
  private final List<EventCursor> cursors = new ArrayList<>();
  private int processesSeen;
  private int firstRaisesSeen;

  /** Those that it has scanned, and those of trimmed history that the index cannot count. */
  private long keyChanges;

  Tally(Shard shard, Term term, long uncounted) {
    keyChanges = uncounted;
    run = shard.run();
    effort = shard.effort();
    this.term = term;
  }

  /** Returns whether the effort ran out before the count was up to date. */
  boolean step() {
    if (!(term.key() instanceof Name key)) {
      return false;
    }
    Key wanted = Key.of(key.text());
    follow(run.firstRaises().size());
    for (EventCursor cursor : cursors) {
      int flag = cursor.hasNext() ? flag() : FlagNames.NONE;
      for (; cursor.hasNext(); cursor.skip()) {
        if (effort.exhausted()) {
          return true;
        }
        effort.spend(1);
        if (cursor.flag() == flag
            && cursor.raises() != term.negated()
            && cursor.key().equals(wanted)) {
          keyChanges++;
        }
      }
    }
    return false;
  }

  boolean hasPassed(Base base) {
    return !(term.key() instanceof Name)
        || (run.flagsFirstRaisedIn(base, firstRaisesSeen).noneMatch(flag -> flag == flag())
            && cursors.stream().allMatch(cursor -> cursor.hasPassed(base)));
  }

  TermCount count() {
    admit(run.opened().size());
    long held = keyChanges;
    for (Timeline process : processes) {
      held += term.key() instanceof Name ? 0 : process.totalChanges(flag(), !term.negated());
      held += term.negated() ? 1 + process.breaks().splitCount() - process.breaks().holeCount() : 0;
    }
    return new TermCount(term.toString(), held, suggestion());
  }

  /** For a flag that no process ever raised, what the user may have meant. */
  private @Nullable String suggestion() {
    String name = term.flag();
    boolean keyed = term.key() != null;
    if (wasRaised(name, keyed)) {
      return null;
    }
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
      if (term.appliesTo(process.process())) {
        processes.add(process);
      }
    }
  }

  private void follow(int firstRaises) {
    for (; firstRaisesSeen < firstRaises; firstRaisesSeen++) {
      RunIndex.FirstRaise first = run.firstRaises().get(firstRaisesSeen);
      Timeline process = first.timeline();
      if (first.flag() == flag() && term.appliesTo(process.process())) {
        cursors.add(EventCursor.after(process, first.time() - 1));
      }
    }
  }

  void save(Saver out) {
    out.put(firstRaisesSeen).put(keyChanges);
    cursors.forEach(cursor -> cursor.save(out));
  }

  void load(Loader in) {
    follow(in.nextInt());
    keyChanges = in.nextLong();
    cursors.forEach(cursor -> cursor.load(in));
  }
}
