package io.cutwatch.checker.match.results;

import io.cutwatch.checker.base.Forgotten;
import io.cutwatch.checker.base.PartsSeen;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Counts how often one term came to hold. */
public final class Tally {
  private final RunIndex run;
  private final KeyCounts keys;
  private final Condition condition;
  private final Term term;
  private final Forgotten.Totals ofForgotten;
  private @Nullable String suggested;
  private long suggestedAmong = -1;
  private PartsSeen trimmed = PartsSeen.NO_KEY;
  private boolean trimmedAnywhere;
  private long trimmedBase;

  /** The changes in trimmed history that the index cannot count. */
  private long uncounted;

  public Tally(
      RunIndex run,
      KeyCounts keys,
      Condition condition,
      Term term,
      long uncounted,
      Forgotten.Totals ofForgotten) {
    this.ofForgotten = ofForgotten;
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
  public TermCount count(boolean blind, @Nullable String suggestion) {
    long held = uncounted + ofForgotten.held() + keys.of(term);
    long raisedTwice = ofForgotten.raisedTwice();
    int name = run.flagNames().find(term.flag(), false);
    for (Timeline process : processes()) {
      held += term.selectsKeys() ? 0 : process.totalChanges(flag(), !term.negated());
      held += term.negated() ? process.breaks().freshStarts() : 0;
      raisedTwice += process.raisedTwice(name);
    }
    boolean lacksForgotten = blind && run.base().generation() > 0;
    if (term.once() && term.negated()) {
      // It holds from each process's start, and never again.
      return new TermCount(
          spelled(),
          ofForgotten.held() + processes().size(),
          lacksForgotten,
          suggestion,
          raisedTwice);
    }
    boolean isBound = lacksForgotten || (blind && term.selectsKeys());
    return new TermCount(spelled(), held, isBound, suggestion, raisedTwice);
  }

  /** The index counts a gauge's changes, and not how they compared. */
  private String spelled() {
    if (!HistoryFormat.isGaugeFlag(term.flag())) {
      return term.toString();
    }
    String gauge =
        new Term(false, HistoryFormat.shownName(term.flag()), term.key(), term.process())
            .spellFlag();
    return gauge + "@" + term.process() + (term.negated() ? " has no value" : " has a new value");
  }

  /** It compares the name with every other, so it is made again only when there are more. */
  public @Nullable String suggestion(Suggestions suggestions) {
    long among =
        (long) run.flagNames().all().size() + run.firstRaises().size() + run.opened().size();
    if (among != suggestedAmong && !suggestions.areUsedUp()) {
      suggestedAmong = among;
      suggested = suggestions.of(term);
    }
    return suggested;
  }

  /** For a term whose live processes raised keys, but none with its number of parts. */
  public Optional<Gap> gapOfOtherParts() {
    if (!(term.key() instanceof KeyParts key) || !hasOnlyOtherParts()) {
      return Optional.empty();
    }
    String flag = HistoryFormat.shownName(term.flag());
    return Optional.of(
        Gap.late(
            Gap.WHOLE_RUN,
            "none of the keys of " + flag + " has " + key.parts().size() + " parts"));
  }

  /**
   * Whether this is a term under NOT whose number of parts may yet prove wrong. Once the run is
   * whole, it holds of processes that set no key, whatever that number.
   */
  public boolean hasUnseenShape() {
    return term.negated()
        && term.key() instanceof KeyParts
        && uncounted == 0
        && !keys.hasSeenItsParts(term)
        && !hasTrimmedItsParts()
        && !run.hasReadEveryList()
        && processes().stream().anyMatch(process -> !process.isScripted());
  }

  /**
   * A term of the wrong shape would hold throughout under NOT, so its watch waits for this. Until
   * it has a match, a watch need not wait for the flag's first key.
   */
  public Optional<String> awaitedKey(boolean hasMatch) {
    return term.negated()
            && term.key() instanceof KeyParts key
            && (hasOnlyOtherParts() || (hasMatch && hasUnseenShape()))
        ? Optional.of(
            "a key of "
                + HistoryFormat.shownName(term.flag())
                + " with "
                + key.parts().size()
                + " parts")
        : Optional.empty();
  }

  private boolean hasTrimmedItsParts() {
    trimmedParts();
    return trimmedAnywhere;
  }

  private PartsSeen trimmedParts() {
    if (trimmedBase != run.base().number()) {
      trimmedBase = run.base().number();
      trimmedAnywhere = run.base().partsSeen(term, any -> true) == PartsSeen.ITS_NUMBER;
      trimmed =
          run.base()
              .partsSeen(
                  term,
                  name -> condition.applies(term, name) && !term.leavesOut(name, run.roster()));
    }
    return trimmed;
  }

  private boolean hasOnlyOtherParts() {
    // A base before format 6 shows only the keys that made the term hold.
    return uncounted == 0
        && trimmedParts().and(keys.partsSeen(term)) == PartsSeen.ONLY_OTHER_NUMBERS
        && processes().stream()
            .filter(process -> condition.applies(term, process.process()))
            .anyMatch(process -> !process.isScripted() && process.totalChanges(flag(), true) > 0);
  }

  public boolean wasRaised() {
    return run.wasRaised(term.flag(), term.key() != null);
  }

  private int flag() {
    return run.flagNames().find(term.flag(), term.key() != null);
  }

  private List<Timeline> processes() {
    if (term.process() instanceof Name
        || (term.process() instanceof Glob && run.roster() != null)) {
      return run.namedBy(term.process()).stream()
          .flatMap(name -> run.named(name).stream())
          .toList();
    }
    List<Glob> globs = condition.globsOf(term.process());
    List<Timeline> some = run.globMatches().of(globs.isEmpty() ? Glob.ANY : globs.get(0));
    return globs.size() <= 1
        ? some
        : some.stream().filter(each -> condition.applies(term, each.process())).toList();
  }

  public void save(Saver out) {
    out.put(uncounted);
  }

  public void load(Loader in) {
    uncounted = in.nextLong();
  }
}
