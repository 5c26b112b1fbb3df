package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a watch that could never be decided on a roster. */
public final class RosterCheck {
  /** Of the edit distances behind a hint, in pairs of characters. */
  private static final long MAX_HINT_EFFORT = 10_000_000;

  private final Set<String> members;
  private @Nullable GlobIndex index;

  /** For many watches on one roster, of names in NFC. Not thread-safe. */
  public RosterCheck(Collection<String> roster) {
    members = roster instanceof Set<String> set ? set : new HashSet<>(roster);
  }

  /** For a single watch. */
  public static void check(Condition condition, Collection<String> roster) {
    new RosterCheck(roster).check(condition);
  }

  /** How often the checks so far have tried a glob on a name. */
  public long comparisons() {
    return index == null ? 0 : index.comparisons();
  }

  /**
   * @throws BadInputException if a named process is outside the roster or a glob matches none
   */
  public void check(Condition condition) {
    for (Term term : condition.sides().toList()) {
      if (term.process() instanceof Name name && !members.contains(name.text())) {
        throw new BadInputException(
            "unknown process " + name + ": it is not on the roster" + hint(name.text()));
      }
      if (term.process() instanceof Glob glob) {
        check(glob);
      } else if (term.process() instanceof AtLeast some) {
        check(some.glob());
      } else if (term.process() instanceof AllBut most) {
        check(most.glob());
        alwaysHolds(term, members)
            .ifPresent(
                reason -> {
                  throw new BadInputException(reason);
                });
      }
    }
    condition.globsOfProcessVariables().forEach(this::check);
  }

  /**
   * Why the watch can never hold, if it counts more processes than a run had. Only a finished run
   * shows that, since a name may come to have several.
   *
   * @param processes a name for each process, so a shared name comes more than once
   */
  public static Optional<String> impossibleCount(Condition condition, List<String> processes) {
    for (Term term : condition.terms()) {
      if (term.process() instanceof AtLeast some && some.counted() == AtLeast.Counted.PROCESSES) {
        Stream<String> matching = processes.stream().filter(some.glob()::matches);
        boolean countsNames = term.negated() && condition.findsOutages();
        long found = (countsNames ? matching.distinct() : matching).limit(some.count()).count();
        if (found < some.count()) {
          return Optional.of(
              term
                  + " can never hold: the glob matches only "
                  + found
                  + (found == 1 ? " process" : " processes"));
        }
      }
    }
    return Optional.empty();
  }

  /** Why a term with AT MOST says nothing on this roster. */
  public static Optional<String> alwaysHolds(Term term, Collection<String> roster) {
    if (term.process() instanceof AllBut most && most.needs(roster) <= 0) {
      return Optional.of(
          term + " always holds: the glob matches no more than " + most.count() + " of the roster");
    }
    return Optional.empty();
  }

  /** A name for each of these histories, and for each process of the roster that has none. */
  public static List<String> processes(Collection<String> roster, List<String> histories) {
    Set<String> seen = new HashSet<>(histories);
    return Stream.concat(histories.stream(), roster.stream().filter(name -> !seen.contains(name)))
        .toList();
  }

  private String hint(String name) {
    long effort = name.length() * members.stream().mapToLong(String::length).sum();
    return effort > MAX_HINT_EFFORT ? "" : NearestName.hint(name, members);
  }

  private void check(Glob glob) {
    if (index == null) {
      index = new GlobIndex(members);
    }
    if (!index.matchesAny(glob)) {
      throw new BadInputException("the glob " + glob + " matches no process on the roster");
    }
  }
}
