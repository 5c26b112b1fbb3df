package io.cutwatch.wire;

import io.cutwatch.wire.ClusterView.Run;
import io.cutwatch.wire.ClusterView.RunState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Carries views over one link. Deleted runs only ever pile up, and would outgrow a frame, so their
 * names go ahead of the view, each once and in parts. An instance is the receiving end.
 */
public final class ViewParts {
  /** The longest names take 768 bytes. */
  private static final int NAMES_PER_PART = 1_000;

  private final SortedSet<String> deleted = new TreeSet<>();

  /** The messages that take the other end from the last view that it got to the next. */
  public static List<Message> split(@Nullable ClusterView last, ClusterView next) {
    Set<String> told = last == null ? Set.of() : deletedIn(last);
    Set<String> untold = deletedIn(next);
    List<Message> parts = new ArrayList<>();
    if (untold.containsAll(told)) {
      untold.removeAll(told);
    } else {
      parts.add(new Message.DeletedRuns(List.of(), /* afresh= */ true));
    }
    List<String> names = untold.stream().sorted().toList();
    for (int from = 0; from < names.size(); from += NAMES_PER_PART) {
      List<String> part = names.subList(from, Math.min(names.size(), from + NAMES_PER_PART));
      parts.add(new Message.DeletedRuns(part, /* afresh= */ false));
    }
    List<Run> kept = next.runs().stream().filter(run -> run.state() != RunState.DELETED).toList();
    parts.add(new Message.View(withRuns(next, kept)));
    return parts;
  }

  private static Set<String> deletedIn(ClusterView view) {
    Set<String> names = new HashSet<>();
    for (Run run : view.runs()) {
      if (run.state() == RunState.DELETED) {
        names.add(run.name());
      }
    }
    return names;
  }

  public void add(Message.DeletedRuns part) {
    if (part.afresh()) {
      deleted.clear();
    }
    deleted.addAll(part.names());
  }

  /** The view with the deleted runs that came before it. */
  public ClusterView join(Message.View last) {
    List<Run> runs = new ArrayList<>(last.view().runs());
    deleted.forEach(name -> runs.add(new Run(name, RunState.DELETED, List.of())));
    return withRuns(last.view(), runs);
  }

  private static ClusterView withRuns(ClusterView view, List<Run> runs) {
    return new ClusterView(view.cluster(), view.version(), view.members(), runs, view.hosts());
  }
}
