package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Constraints;
import io.cutwatch.checker.match.pattern.Inequality;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Proxies;
import java.util.ArrayList;
import java.util.List;

/** Rules out entries, or whole stretches of them, by one number that each has. */
abstract class Filter {
  private static final int BY_PROCESS = Skips.TOO_EARLY + 1;

  /** For {@link Skips}. Filters that measure the same have the same. */
  final int reason;

  final Entries entries;

  private Filter(Entries entries, int reason) {
    this.entries = entries;
    this.reason = reason;
  }

  static Filter[] allOf(Pattern pattern, Lookup lookup, FamilyTable table) {
    Constraints constraints = pattern.constraints();
    List<Filter> filters = new ArrayList<>();
    for (int place = 0; place < lookup.shape().size(); place++) {
      int variable = lookup.shape().variableAt(place);
      if (!lookup.fixes(place) && constraints.isOrdered(variable)) {
        filters.add(new ByOrder(table.entries, place, constraints.inequalities(variable)));
      }
      if (!lookup.fixes(place) && constraints.different(variable) != 0) {
        filters.add(new ByDifference(table.entries, place, constraints.different(variable)));
      }
    }
    if (!lookup.fixesProcess()
        && !pattern.isLoose(lookup.atom())
        && !pattern.proxies().isProxy(lookup.atom().processVariable())) {
      filters.add(new ByProcess(table.entries, pattern));
    }
    return filters.toArray(Filter[]::new);
  }

  /** Prepares for a search of the family that has this newest entry. */
  abstract void aim(Known known, long newest);

  abstract long measure(long entry);

  /** Whether no entry can be used whose measure lies between these two. */
  abstract boolean excludes(long least, long most);

  /** No entry up to this one has a greater measure. */
  long greatestThrough(long entry) {
    return Long.MAX_VALUE;
  }

  /** Whether it sets limits to the number of this part. */
  boolean limits(int part) {
    return false;
  }

  /** A part must be a number between two limits. */
  private static final class ByOrder extends Filter {
    private final int place;
    private final Inequality[] inequalities;
    private long floor;
    private long ceiling;

    ByOrder(Entries entries, int place, List<Inequality> inequalities) {
      super(entries, BY_PROCESS + 1 + 2 * place);
      this.place = place;
      this.inequalities = inequalities.toArray(Inequality[]::new);
    }

    @Override
    void aim(Known known, long newest) {
      floor = Long.MIN_VALUE;
      ceiling = Long.MAX_VALUE;
      for (Inequality each : inequalities) {
        Key other = each.other() == NO_VARIABLE ? Key.of(0) : known.key(each.other());
        if (other != null && each.isCeiling()) {
          ceiling = Math.min(ceiling, each.limit(FamilyTable.numberOf(other)));
        } else if (other != null) {
          floor = Math.max(floor, each.limit(FamilyTable.numberOf(other)));
        }
      }
    }

    @Override
    long measure(long entry) {
      return entries.number(entry, place);
    }

    @Override
    boolean excludes(long least, long most) {
      return Math.max(least, floor) > Math.min(most, ceiling);
    }

    @Override
    boolean limits(int part) {
      return part == place;
    }

    @Override
    long greatestThrough(long entry) {
      return entries.greatest(entry, place);
    }
  }

  /** One measure is taken by another variable. */
  private abstract static class ByTaken extends Filter {
    static final long NOTHING = Long.MIN_VALUE;

    long taken;

    ByTaken(Entries entries, int reason) {
      super(entries, reason);
    }

    @Override
    boolean excludes(long least, long most) {
      return least == taken && most == taken;
    }
  }

  private static final class ByDifference extends ByTaken {
    private final int place;
    private final long others;

    ByDifference(Entries entries, int place, long others) {
      super(entries, BY_PROCESS + 2 + 2 * place);
      this.place = place;
      this.others = others;
    }

    /** A text has a value only where an entry has it, so the newest entry's is the best to take. */
    @Override
    void aim(Known known, long newest) {
      taken = NOTHING;
      long latest = measure(newest);
      for (long rest = others; rest != 0 && taken != latest; rest &= rest - 1) {
        Key other = known.key(Long.numberOfTrailingZeros(rest));
        if (other != null && entries.is(latest, other)) {
          taken = latest;
        } else if (other != null && other.number() >= 0) {
          taken = other.number();
        }
      }
    }

    @Override
    long measure(long entry) {
      return entries.value(entry, place);
    }
  }

  /** Different variables bind different processes. */
  private static final class ByProcess extends ByTaken {
    private final int variables;
    private final Proxies proxies;

    ByProcess(Entries entries, Pattern pattern) {
      super(entries, BY_PROCESS);
      variables = pattern.variables().size();
      proxies = pattern.proxies();
    }

    @Override
    void aim(Known known, long newest) {
      taken = NOTHING;
      long latest = measure(newest);
      for (int variable = 0; variable < variables && taken != latest; variable++) {
        Timeline process = proxies.isProxy(variable) ? null : known.process(variable);
        taken = process == null ? taken : process.number();
      }
    }

    @Override
    long measure(long entry) {
      return entries.timeline(entry);
    }
  }
}
