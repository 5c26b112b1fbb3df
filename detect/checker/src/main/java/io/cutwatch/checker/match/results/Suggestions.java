package io.cutwatch.checker.match.results;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.NearestName;
import io.cutwatch.watch.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says what a user may have meant by flags that no process ever raised. Each answer compares a name
 * with all the run's flags, so one request has only so many. Make one for each request.
 */
public final class Suggestions {
  /** About a tenth of a second. */
  private static final long MAX_COMPARISONS = 400_000;

  private final RunIndex run;
  private long comparisons;

  public Suggestions(RunIndex run) {
    this.run = run;
  }

  boolean areUsedUp() {
    return comparisons >= MAX_COMPARISONS;
  }

  @Nullable String of(Term term) {
    String name = term.flag();
    boolean keyed = term.key() != null;
    if (run.wasRaised(name, !keyed)) {
      return Names.spell(HistoryFormat.shownName(name)) + (keyed ? "" : "[KEY]");
    }
    boolean gauge = HistoryFormat.isGaugeFlag(name);
    String namesake = gauge ? HistoryFormat.shownName(name) : HistoryFormat.gaugeFlag(name);
    if (run.wasRaised(namesake, keyed)) {
      return Names.spell(HistoryFormat.shownName(name)) + (gauge ? ", as a flag" : ", as a gauge");
    }
    List<String> declared =
        run.flagNames().all().stream().filter(each -> !DerivedFlag.isDerived(each)).toList();
    comparisons += declared.size();
    String raised =
        NearestName.of(
            name,
            declared.stream()
                .filter(n -> run.wasRaised(n, false) || run.wasRaised(n, true))
                .toList());
    String nearest =
        raised != null || run.flagNames().find(name, keyed) != FlagNames.NONE
            ? raised
            : NearestName.of(name, declared);
    return nearest == null ? null : Names.spell(HistoryFormat.shownName(nearest));
  }
}
