package io.cutwatch.wire;

import io.cutwatch.wire.ClusterView.Run;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries views over one link. Runs pile up, and would outgrow a frame, so only those that have
 * changed are sent, in parts. An instance is the receiving end.
 */
public final class ViewParts {
  private final SortedMap<String, Run> runs = new TreeMap<>();

  /** The messages that take the other end from the last view that it got to the next. */
  public static List<Message> split(@Nullable ClusterView last, ClusterView next) {
    Map<String, Run> before = last == null ? Map.of() : byName(last);
    Map<String, Run> after = byName(next);
    boolean afresh = !after.keySet().containsAll(before.keySet());
    List<Run> changed =
        after.values().stream()
            .filter(run -> afresh || !run.equals(before.get(run.name())))
            .toList();
    List<Message> parts = new ArrayList<>();
    if (afresh) {
      parts.add(new Message.Runs(List.of(), /* afresh= */ true));
    }
    int from = 0;
    for (; changed.size() - from > Message.MAX_RUNS; from += Message.MAX_RUNS) {
      parts.add(
          new Message.Runs(changed.subList(from, from + Message.MAX_RUNS), /* afresh= */ false));
    }
    parts.add(new Message.View(withRuns(next, changed.subList(from, changed.size()))));
    return parts;
  }

  /** A run that was deleted while the view was being made is in it twice, and the later counts. */
  private static Map<String, Run> byName(ClusterView view) {
    Map<String, Run> runs = new LinkedHashMap<>();
    view.runs().forEach(run -> runs.put(run.name(), run));
    return runs;
  }

  public void add(Message.Runs part) {
    if (part.afresh()) {
      runs.clear();
    }
    putAll(part.changed());
  }

  /** The whole view, with its runs in the order of their names. */
  public ClusterView join(Message.View last) {
    putAll(last.view().runs());
    return withRuns(last.view(), List.copyOf(runs.values()));
  }

  private void putAll(List<Run> changed) {
    changed.forEach(run -> runs.put(run.name(), run));
  }

  private static ClusterView withRuns(ClusterView view, List<Run> runs) {
    return new ClusterView(
        view.cluster(), view.version(), view.epoch(), view.members(), runs, view.hosts());
  }
}
