package io.cutwatch.ledger;

import io.cutwatch.model.Act;
import io.cutwatch.model.Projects;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The latest acts, for each project, so that none can push out another's. A stored format. */
final class ActLog {
  static final int KEPT_PER_PROJECT = 1_000;

  private final Map<String, List<Act>> byProject = new TreeMap<>();

  void add(Act act) {
    List<Act> own =
        byProject.computeIfAbsent(Projects.noneIfNull(act.project()), absent -> new ArrayList<>());
    own.add(act);
    if (own.size() > KEPT_PER_PROJECT) {
      own.remove(0);
    }
  }

  List<Act> all() {
    return byProject.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(Act::micros))
        .toList();
  }
}
