package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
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
    for (Term term : condition.terms()) {
      if (term.process() instanceof Name name && !members.contains(name.text())) {
        throw new BadInputException(
            "unknown process " + name + ": it is not on the roster" + hint(name.text()));
      }
      if (term.process() instanceof Glob glob) {
        check(glob);
      } else if (term.process() instanceof AtLeast some) {
        check(some.glob());
      }
    }
    condition.restrictions().forEach(restriction -> check(restriction.glob()));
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
