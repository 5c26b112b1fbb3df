package io.cutwatch.checker.match.families;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Constraints;
import io.cutwatch.checker.match.pattern.KeyShape;
import io.cutwatch.checker.match.pattern.KeyShape.Fit;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Proxies;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a rise, as one trigger, is worth a join. In a correct program hardly any is, and
 * this shows it without making the text of any key.
 */
public final class Screen implements Known {

  /** A longer search is left to the join, which can pause. */
  private static final int MAX_VISITS = 32;

  private final Pattern pattern;
  private final Constraints constraints;
  private final Families families;
  private final Atom trigger;
  private final KeyShape shape;
  private final List<Lookup> lookups;
  private final FamilySearch[] searches;

  private Key[] parts = {};
  private @Nullable Timeline process;

  /** Each of the {@code lookups} must find something for the trigger's join to. */
  public Screen(Pattern pattern, Families families, Atom trigger, List<Lookup> lookups) {
    this.pattern = pattern;
    this.families = families;
    this.trigger = trigger;
    this.lookups = lookups;
    constraints = pattern.constraints();
    shape = pattern.shapeOf(trigger);
    searches = lookups.stream().map(families::newSearch).toArray(FamilySearch[]::new);
  }

  int flag() {
    return trigger.flag();
  }

  /** Takes a rise of its flag, and says whether its key can be the trigger's. */
  Fit take(Change rise) {
    Key[] split = families.split(rise.key(), shape.size());
    if (split == null) {
      return Fit.NO;
    }
    parts = split;
    process = rise.process();
    Fit fit = shape.fitOf(parts, constraints);
    return fit != Fit.BUT_FOR_A_NUMBER || pattern.applies(trigger, rise.process()) ? fit : Fit.NO;
  }

  /** For a rise that fits, and is the newcomer. False only if it completes no match. */
  boolean mayComplete() {
    for (int i = 0; i < searches.length; i++) {
      if (searches[i].begin(lookups.get(i).atom(), this) && findsNothing(searches[i])) {
        return false;
      }
    }
    return true;
  }

  private static boolean findsNothing(FamilySearch search) {
    for (int visits = 0; visits < MAX_VISITS && !search.isFinished(); visits++) {
      if (search.step()) {
        return false;
      }
    }
    return search.isFinished();
  }

  @Override
  public @Nullable Key key(int variable) {
    int place = shape.placeOf(variable);
    return place < 0 ? null : parts[place];
  }

  @Override
  public @Nullable Timeline process(int variable) {
    if (variable == trigger.processVariable()) {
      return process;
    }
    Proxies proxies = pattern.proxies();
    if (process == null || !proxies.isTied(variable)) {
      return null;
    }
    String name = proxies.nameOf(variable);
    boolean isTriggers =
        !pattern.isLoose(trigger)
            && proxies.namerOf(variable) == proxies.namerOf(trigger.processVariable());
    return name != null || isTriggers
        ? families.onlyOneNamed(name == null ? process.process() : name)
        : null;
  }
}
