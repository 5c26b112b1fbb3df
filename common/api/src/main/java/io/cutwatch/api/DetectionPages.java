package io.cutwatch.api;

import io.cutwatch.os.Daemons;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads all the detections that a report counts for a watch, in flat memory. */
public final class DetectionPages {
  private static final int PAGE = 2_000;

  private final Debugger debugger;
  private final String run;
  private final String watch;
  private long left;
  private @Nullable CompletableFuture<List<Reported>> coming;

  public DetectionPages(Debugger debugger, String run, WatchReport watch) {
    this.debugger = debugger;
    this.run = run;
    this.watch = watch.name();
    left = watch.detectionCount();
  }

  /** An empty page is the last. The next is fetched while the caller uses this one. */
  public List<Reported> next() {
    List<Reported> page;
    try {
      page = coming == null ? page(0, left) : coming.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    if (!page.isEmpty()) {
      left -= page.size();
      long after = page.get(page.size() - 1).sequence();
      long wanted = left;
      coming =
          CompletableFuture.supplyAsync(
              () -> page(after, wanted),
              wanted == 0 ? Runnable::run : task -> Daemons.start("report", task));
    }
    return page;
  }

  private List<Reported> page(long after, long wanted) {
    if (wanted == 0) {
      return List.of();
    }
    List<Reported> page = debugger.detections(run, watch, after, (int) Math.min(wanted, PAGE));
    if (page.isEmpty()) {
      throw new DebuggerException("watch " + watch + " was removed during the report");
    }
    return page;
  }
}
