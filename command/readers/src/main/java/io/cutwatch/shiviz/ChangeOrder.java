package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import io.cutwatch.watch.Watch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders the changes that one event of a host makes. The log has them at once and a probe has them
 * one by one, so a local part could hold in between, in a state that never was. It cannot if each
 * change that makes one of its terms false precedes each that makes one true.
 */
final class ChangeOrder {
  private final List<Use> uses = new ArrayList<>();

  private record Use(int watch, String watchName, Term term) {
    /** Different variables bind different processes. Any other two terms may share one. */
    boolean maySharePartWith(Use other) {
      return watch == other.watch
          && !equals(other)
          && !(term.process() instanceof Variable
              && other.term.process() instanceof Variable
              && !term.process().equals(other.term.process()));
    }
  }

  /** The terms that a change makes false and true. Changes with the same role go together. */
  private record Role(List<Use> breaks, List<Use> makes) {}

  ChangeOrder(String host, List<Watch> watches) {
    for (int i = 0; i < watches.size(); i++) {
      for (Term term : watches.get(i).condition().terms()) {
        if (term.appliesTo(host)) {
          uses.add(new Use(i, watches.get(i).spec().name(), term));
        }
      }
    }
  }

  List<Change> sort(List<Change> changes) {
    if (changes.size() < 2) {
      return changes;
    }
    Map<Role, List<Change>> waiting = new LinkedHashMap<>();
    for (Change change : changes) {
      waiting.computeIfAbsent(roleOf(change), role -> new ArrayList<>()).add(change);
    }
    List<Change> sorted = new ArrayList<>();
    while (!waiting.isEmpty()) {
      Role next =
          waiting.keySet().stream()
              .filter(role -> blockers(role, waiting).isEmpty())
              .findFirst()
              .orElseThrow(() -> conflict(waiting));
      sorted.addAll(waiting.remove(next));
    }
    return sorted;
  }

  private Role roleOf(Change change) {
    Role role = new Role(new ArrayList<>(), new ArrayList<>());
    for (Use use : uses) {
      if (use.term().isAbout(change.flag())) {
        (use.term().negated() == change.value() ? role.breaks() : role.makes()).add(use);
      }
    }
    return role;
  }

  /** The terms that other waiting changes must make false before a change of this role. */
  private static List<Use> blockers(Role role, Map<Role, List<Change>> waiting) {
    return waiting.entrySet().stream()
        .filter(other -> !other.getKey().equals(role) || other.getValue().size() > 1)
        .flatMap(other -> other.getKey().breaks().stream())
        .filter(broken -> role.makes().stream().anyMatch(broken::maySharePartWith))
        .toList();
  }

  private static BadInputException conflict(Map<Role, List<Change>> waiting) {
    List<String> watches =
        waiting.keySet().stream()
            .flatMap(role -> blockers(role, waiting).stream())
            .map(use -> Names.excerpt(use.watchName()))
            .distinct()
            .toList();
    return new BadInputException(
        "this event changes several flags at once, and no order of the changes is safe for "
            + String.join(" and ", watches)
            + (watches.size() > 1
                ? "; check these watches separately"
                : "; define one flag for the combined state"));
  }
}
