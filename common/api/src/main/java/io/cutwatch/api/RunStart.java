package io.cutwatch.api;

import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.WatchSpec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run as it starts.
 *
 * @param roster null to give it at the finish
 * @param hosts hosts that take part, besides those whose shippers the cluster knows
 * @param onlyTheseHosts the run waits for no other host, whatever shippers the cluster knows
 * @param retainMillis history older than this is trimmed once no watch needs it; null to trim none
 * @param spread into how many shares its checking is divided; 0 to leave that to the cluster
 * @param clockToleranceMicros the most by which the wall clocks of two machines may differ; null
 *     for the default
 * @param delayBudgetMillis as {@link DelayBudget}; null for the default
 */
public record RunStart(
    @Nullable List<String> roster,
    List<String> hosts,
    List<WatchSpec> watches,
    boolean onlyTheseHosts,
    @Nullable Long retainMillis,
    int spread,
    @Nullable Long clockToleranceMicros,
    @Nullable Long delayBudgetMillis) {
  public RunStart {
    hosts = Objects.requireNonNullElse(hosts, List.of());
    watches = Objects.requireNonNullElse(watches, List.of());
  }

  public RunStart(@Nullable List<String> roster, List<String> hosts, List<WatchSpec> watches) {
    this(roster, hosts, watches, false);
  }

  public RunStart(
      @Nullable List<String> roster,
      List<String> hosts,
      List<WatchSpec> watches,
      boolean onlyTheseHosts) {
    this(roster, hosts, watches, onlyTheseHosts, null, 0, null, null);
  }

  public RunStart withSpread(int shares) {
    return new RunStart(
        roster,
        hosts,
        watches,
        onlyTheseHosts,
        retainMillis,
        shares,
        clockToleranceMicros,
        delayBudgetMillis);
  }

  /** The same with this tolerance for clocks, or with the default. */
  public RunStart tolerating(@Nullable Duration clockDifference) {
    Long micros = clockDifference == null ? null : TimeUnit.MICROSECONDS.convert(clockDifference);
    return new RunStart(
        roster, hosts, watches, onlyTheseHosts, retainMillis, spread, micros, delayBudgetMillis);
  }

  /** The same with this retention, or with none. */
  public RunStart retaining(@Nullable Duration retention) {
    Long millis = retention == null ? null : retention.toMillis();
    return new RunStart(
        roster,
        hosts,
        watches,
        onlyTheseHosts,
        millis,
        spread,
        clockToleranceMicros,
        delayBudgetMillis);
  }

  /** The same with this budget for a detection's delay, or with the default. */
  public RunStart detectingWithin(@Nullable Duration delay) {
    Long millis = delay == null ? null : delay.toMillis();
    return new RunStart(
        roster, hosts, watches, onlyTheseHosts, retainMillis, spread, clockToleranceMicros, millis);
  }

  /** For a run whose histories all come from one host, such as a trace's. */
  public static RunStart onlyOn(
      String host, @Nullable List<String> roster, List<WatchSpec> watches) {
    return new RunStart(roster, List.of(host), watches, true)
        .detectingWithin(Duration.ofMillis(DelayBudget.LEAST_MILLIS));
  }

  public static RunStart watching(List<WatchSpec> watches) {
    return new RunStart(null, List.of(), watches);
  }
}
