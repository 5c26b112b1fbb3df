package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.pattern.FlagValue;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.watch.Glob;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Shows that some demand has too few intervals that may overlap the index's newcomer. It looks only
 * at the processes that have lately had one. See journal/every-form.md.
 */
public final class Suppliers {
  /** A longer part is left to the sweep, which looks at it once for all the starts of a step. */
  private static final int MAX_TERMS = 16;

  /** So many are looked at even when the turn is over, since a sweep costs far more. */
  private static final int FEW_DEMANDS = 4;

  /** The {@link NonHolders} have at most so many bits for their processes, and 16,384 keys. */
  private static final int MAX_BITS = 1 << 22;

  private static final int LEAST_BITS_PER_KEY = 256;

  /** A look at non-holders that fails is paid for by passing one start for each so much effort. */
  private static final int EFFORT_PER_PASS = 200;

  private record Term(Glob among, int flag, String key, boolean byName) {}

  private final Join.Context context;
  private final LastStartSearch.Tools tools;
  private final KeyIndex index;
  private final Newcomer newcomer;
  private final Effort effort;
  private final RunIndex run;
  private final Map<Term, NonHolders> nonHolders = new HashMap<>();

  /** The terms of those, with no key. */
  private final Set<Term> negated = new HashSet<>();

  private long outlineVersion;
  private long passesLeft;

  Suppliers(Join.Context context, LastStartSearch.Tools tools) {
    this.tools = tools;
    this.context = context;
    index = context.index();
    newcomer = index.newcomer();
    effort = context.watch().shard().effort();
    run = context.watch().run();
  }

  /** With {@code areHoldsCounted}, the demands for holds are left out. */
  boolean areTooFew(List<Demand> demands, boolean areHoldsCounted) {
    for (int i = 0; i < demands.size() && (i < FEW_DEMANDS || !effort.exhausted()); i++) {
      int next = (tools.scarce + i) % demands.size();
      Demand demand = demands.get(next);
      if (!(areHoldsCounted && demand.holds() != null) && areTooFew(demand)) {
        tools.scarce = next;
        return true;
      }
    }
    return false;
  }

  private boolean areTooFew(Demand demand) {
    FlagValue value = demand.values().get(0);
    Lanes holds = demand.holds();
    Glob among = demand.among();
    if (holds != null) {
      return holds.areFewerThan(demand.count(), value.key(), newcomer);
    }
    if (among == null || isOnFew(demand)) {
      return demand.values().size() <= run.thresholds().cap(MAX_TERMS)
          && demand.processes().stream()
                  .filter(each -> maySupply(context, demand.partOn(each)))
                  .limit(demand.count())
                  .count()
              < demand.count();
    }
    if (value.negated()) {
      return passesLeft-- <= 0 && haveTooFewNonHolders(demand, among, value);
    }
    return index.countRivals(
            value.flag(), value.key(), holder -> among.matches(holder.process()), demand.count())
        < demand.count();
  }

  /**
   * The same for the intervals that start before this moment. It looks only at raised flags of many
   * processes.
   */
  boolean areTooFewBefore(List<Demand> demands, SweepPosition moment) {
    for (Demand demand : demands) {
      Glob among = demand.among();
      FlagValue value = demand.values().get(0);
      if (among != null && !isOnFew(demand) && demand.holds() == null && !value.negated()) {
        Predicate<Timeline> wanted =
            holder ->
                among.matches(holder.process()) && startsBefore(demand.partOn(holder), moment);
        if (index.countRivals(value.flag(), value.key(), wanted, demand.count()) < demand.count()) {
          return true;
        }
      }
    }
    return false;
  }

  /** A look at each of a few processes is cheaper than asking for the rivals. */
  private boolean isOnFew(Demand demand) {
    return demand.processes().size() <= run.thresholds().shortcuts().crowd();
  }

  private boolean startsBefore(List<Literal> literals, SweepPosition moment) {
    SeekableIntervals part = NonHolders.besideNewcomer(context, literals);
    return part.findHead()
        ? SweepPosition.inCount(part).isBefore(moment)
        : NonHolders.isUnknown(part);
  }

  /**
   * Whether a named process has a flag that all starts from this wall time on come too late for.
   */
  boolean endedTooSoon(List<Demand> demands, long leastWall) {
    return demands.stream()
        .limit(FEW_DEMANDS)
        .filter(demand -> demand.among() == null && !demand.values().get(0).negated())
        .anyMatch(
            demand ->
                demand.processes().stream()
                    .noneMatch(process -> lastsUntil(process, demand.values().get(0), leastWall)));
  }

  private boolean lastsUntil(Timeline process, FlagValue raised, long startWall) {
    tools.member.arrive(process, 0, startWall);
    return tools.member.mayOverlap(index.track(process, raised.flag(), raised.key()));
  }

  /** False only if the local part has no interval that may overlap the newcomer. */
  public static boolean maySupply(Join.Context context, List<Literal> literals) {
    SeekableIntervals part = NonHolders.besideNewcomer(context, literals);
    return part.findHead() || NonHolders.isUnknown(part);
  }

  private boolean haveTooFewNonHolders(Demand demand, Glob among, FlagValue value) {
    if (outlineVersion != run.outlineVersion()
        || nonHolders.size() > MAX_BITS / Math.max(LEAST_BITS_PER_KEY, run.all().size())) {
      outlineVersion = run.outlineVersion();
      nonHolders.clear();
    }
    negated.add(new Term(among, value.flag(), "", demand.byName()));
    long before = effort.total();
    boolean tooFew =
        nonHolders
            .computeIfAbsent(
                new Term(among, value.flag(), value.key(), demand.byName()),
                first -> new NonHolders(context, demand))
            .areFewerThan(demand.count());
    passesLeft = tooFew ? 0 : (effort.total() - before) / EFFORT_PER_PASS;
    return tooFew;
  }

  /** Call for each change, once the index has it. */
  void took(Change change) {
    if (change.clearsFlags()) {
      nonHolders.values().forEach(each -> each.activate(change.timeline()));
    } else if (!change.raises()) {
      for (Term term : negated) {
        NonHolders own =
            nonHolders.get(new Term(term.among, change.flag(), change.key().text(), term.byName));
        if (own != null) {
          own.activate(change.timeline());
        }
      }
    }
  }
}
