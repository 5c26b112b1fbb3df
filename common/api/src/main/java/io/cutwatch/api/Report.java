package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunError;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a run's watches stand.
 *
 * @param settled the run has finished, no host is awaited, and every watch has been checked against
 *     all that there is
 * @param lastSequence the sequence number of the run's latest detection, or 0
 * @param offRoster processes that hosts have listed, though the roster lacks them. Variables bind
 *     them, and {@code ALL} leaves them out
 * @param hosts those whose shippers have vouched for their spools. No verdict covers a process on
 *     another machine. Null if the run was limited to some hosts as it started, or was started by
 *     0.3.0
 * @param errors from the run's {@link RunEnding}, as is {@code cutShort}. A command adds the
 *     failure that ended its wait
 */
public record Report(
    String run,
    boolean finished,
    boolean settled,
    long lastSequence,
    List<WatchReport> watches,
    List<String> offRoster,
    @Nullable List<String> hosts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RunError> errors,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cutShort) {
  public Report {
    errors = Objects.requireNonNullElse(errors, List.of());
  }

  public Report(
      String run,
      boolean finished,
      boolean settled,
      long lastSequence,
      List<WatchReport> watches,
      List<String> offRoster) {
    this(run, finished, settled, lastSequence, watches, offRoster, null, List.of(), false);
  }

  /** The same with no more than so many gaps for each watch. */
  public Report withGapsUpTo(int limit) {
    return with(watches.stream().map(watch -> watch.withGapsUpTo(limit)).toList());
  }

  /** The same with these watches in place of its own. */
  public Report with(List<WatchReport> shown) {
    return new Report(
        run, finished, settled, lastSequence, shown, offRoster, hosts, errors, cutShort);
  }

  public Report withError(RunError error) {
    List<RunError> all = Stream.concat(errors.stream(), Stream.of(error)).toList();
    return new Report(
        run, finished, settled, lastSequence, watches, offRoster, hosts, all, cutShort);
  }

  public boolean programFailed() {
    return errors.stream().anyMatch(error -> error.subject().equals(RunError.PROGRAM));
  }

  /** The most pressing verdict of any watch. */
  public Verdict verdict() {
    return watches.stream()
        .map(WatchReport::verdict)
        .max(Comparator.naturalOrder())
        .orElse(finished ? Verdict.NEVER_HELD : Verdict.INCOMPLETE);
  }

  /** The most pressing result of any watch. */
  public Result result() {
    return watches.stream()
        .map(WatchReport::result)
        .max(Comparator.naturalOrder())
        .orElse(finished ? Result.PASSED : Result.INCOMPLETE);
  }
}
