package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Refuses a watch that could never be decided on a roster. */
public final class RosterCheck {
  private RosterCheck() {}

  /**
   * @param roster process names in NFC
   * @throws BadInputException if a named process is outside the roster or a glob matches none
   */
  public static void check(Condition condition, Collection<String> roster) {
    Set<String> members = roster instanceof Set<String> set ? set : new HashSet<>(roster);
    for (Term term : condition.terms()) {
      if (term.process() instanceof Name name && !members.contains(name.text())) {

        throw new BadInputException(
            "unknown process "
                + name
                + ": it is not on the roster"
                + NearestName.hint(name.text(), members));
      }
      if (term.process() instanceof Glob glob) {
        check(glob, members);
      } else if (term.process() instanceof AtLeast some) {
        check(some.glob(), members);
      }
    }
    condition.restrictions().forEach(restriction -> check(restriction.glob(), members));
  }

  private static void check(Glob glob, Set<String> members) {
    if (members.stream().noneMatch(glob::matches)) {
      throw new BadInputException("the glob " + glob + " matches no process on the roster");
    }
  }
}
