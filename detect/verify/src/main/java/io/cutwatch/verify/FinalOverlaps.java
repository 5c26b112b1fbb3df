package io.cutwatch.verify;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says, for a finished run's report, whether intervals overlapped on the wall clock. A live
 * detection does not wait for that to be known, and the ledger keeps it as it was made.
 */
public final class FinalOverlaps {
  private final Debugger debugger;
  private final String run;
  private final int maxMebibytes;
  private final Consumer<String> warn;
  private @Nullable StoredRun stored;
  private boolean whole;
  private long bytesRead;

  /**
   * Serves one report.
   *
   * @param maxMebibytes how much history it may read: each page is a pass over its histories
   * @param warn is told why a page was left as it is
   */
  public FinalOverlaps(Debugger debugger, String run, int maxMebibytes, Consumer<String> warn) {
    this.maxMebibytes = maxMebibytes;
    this.warn = warn;
    this.debugger = debugger;
    this.run = run;
  }

  /** Detections whose histories cannot be read stay as they are, with no verdict. */
  public List<Reported> settle(WatchReport watch, List<Reported> page) {
    List<Detection> found = page.stream().map(Reported::detection).toList();
    if (hasReadTooMuch() || found.stream().noneMatch(Verifier::isUnsettled)) {
      return page;
    }
    try {
      StoredRun histories = stored();
      if (!histories.finished()) {
        return page;
      }
      var spec = new WatchSpec(watch.name(), watch.condition(), null);
      List<Detection> settled = new Verifier(histories).settle(spec, found);
      return IntStream.range(0, page.size())
          .mapToObj(
              i ->
                  whole || hasOnlyOwnEnds(found.get(i), settled.get(i))
                      ? new Reported(page.get(i).sequence(), settled.get(i))
                      : page.get(i))
          .toList();
    } catch (BadInputException | DebuggerException e) {
      warn.accept("some overlaps on the wall clock are left unsettled: " + e.getMessage());
      return page;
    }
  }

  /** Any other end can move while history still arrives, and a later report would differ. */
  private static boolean hasOnlyOwnEnds(Detection made, Detection settled) {
    return settled.cut().stream()
        .allMatch(entry -> made.cut().contains(entry) || !(entry.open() || entry.exited()));
  }

  private StoredRun stored() {
    if (stored == null) {
      // Asked first, so that it holds for the lengths that follow.
      whole = debugger.report(run, 0).settled();
      stored = StoredRun.of(debugger, run).readingFrom(this::read);
    }
    return stored;
  }

  private byte[] read(long history, long offset, int length) {
    bytesRead += length;
    if (hasReadTooMuch()) {
      throw new DebuggerException(
          "a report reads at most " + maxMebibytes + " MiB of history; use explain");
    }
    return debugger.readHistory(run, history, offset, length);
  }

  private boolean hasReadTooMuch() {
    return bytesRead > (long) maxMebibytes << 20;
  }
}
