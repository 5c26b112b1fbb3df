package io.cutwatch.checker.index;

import io.cutwatch.watch.Glob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** The opened timelines whose names match a glob. Hundreds of watches may ask about each. */
public final class GlobMatches {
  private static final class Found {
    final List<Timeline> processes = new ArrayList<>();
    int tried;
  }

  private final List<Timeline> opened;
  private final Map<Glob, Found> byGlob = new WeakHashMap<>();

  GlobMatches(List<Timeline> opened) {
    this.opened = opened;
  }

  /** The list is good until the index next reads. */
  public synchronized List<Timeline> of(Glob glob) {
    Found found = byGlob.computeIfAbsent(glob, first -> new Found());
    for (; found.tried < opened.size(); found.tried++) {
      if (glob.matches(opened.get(found.tried).process())) {
        found.processes.add(opened.get(found.tried));
      }
    }
    return found.processes;
  }
}
