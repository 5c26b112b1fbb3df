package io.cutwatch.shipper;

import io.cutwatch.history.Provenance;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.ClockOffset;
import io.cutwatch.wire.ClockReading;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Redialer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches a host's wall clock: for jumps against the monotonic clock, and by round trips to the
 * timekeepers. Those are the first two stores that answer, in an order that all hosts share.
 */
final class ClockWatch {
  private static final int TIMEKEEPERS = 2;
  private static final long LOOK_MILLIS = 100;

  /** While too few answer, it dials one store more after each such wait. */
  private static final long WIDEN_MILLIS = 500;

  final String host;
  final Clock clock;

  /** As {@link Requests#add(HostRequest, Runnable)}. */
  final BiConsumer<HostRequest, Runnable> requests;

  private final Supplier<@Nullable Provenance> source;
  private final Redialer<TimekeeperLink> timekeepers;
  private final Map<String, RunClock> runs = new LinkedHashMap<>();

  /** Null if the histories are not from a clock, and then there is nothing to watch. */
  private @Nullable Provenance latest;

  private long lookedAtWallMicros;
  private String cluster = "";
  private long lookAtMillis;
  private long widenAtMillis;
  private int dialled = TIMEKEEPERS;

  ClockWatch(
      String host,
      Clock clock,
      Supplier<@Nullable Provenance> source,
      Link.Dialer dialer,
      BiConsumer<HostRequest, Runnable> requests) {
    this.host = host;
    this.clock = clock;
    this.source = source;
    this.requests = requests;
    latest = source.get();
    lookedAtWallMicros = clock.wallMicros();
    timekeepers = new Redialer<>(host, clock, to -> new TimekeeperLink(this, clock, dialer, to));
  }

  /** The run's clock is watched from its first history on this host, until {@link #drop}. */
  void spoolOpened(ClusterView.@Nullable Run run, Spools.@Nullable Creation creation) {
    if (latest == null || run == null) {
      return;
    }
    lookForJump();
    RunClock watched =
        runs.computeIfAbsent(
            run.name(), name -> new RunClock(this, name, run.clockToleranceMicros()));
    if (creation != null) {
      watched.spoolWasCreated(creation.wallMicros(), creation.bootMicros());
    }
    links().forEach(link -> link.askIfDue(!watched.wasComparedBy(link)));
  }

  /**
   * Asks the ledger to take all that is known of the clock in a run, ahead of any later request.
   * Returns false, to be called again, while the clock has yet to be compared.
   */
  boolean giveAccount(String run) {
    RunClock watched = runs.get(run);
    if (watched == null) {
      return true;
    }
    lookForJump();
    return watched.giveAccount();
  }

  void drop(String run) {
    runs.remove(run);
  }

  void tick(@Nullable ClusterView view, List<Address> stores) {
    if (latest == null || view == null) {
      return;
    }
    if (!cluster.equals(view.cluster())) {
      cluster = view.cluster();
      timekeepers.keep(List.of());
      lookAtMillis = 0;
    }
    if (clock.millis() >= lookAtMillis) {
      lookAtMillis = clock.millis() + LOOK_MILLIS;
      lookForJump();
      dial(stores);
    }
    for (TimekeeperLink link : timekeepers.links()) {
      link.askIfDue(isAwaited(link));
    }
  }

  private boolean isAwaited(TimekeeperLink link) {
    for (RunClock run : runs.values()) {
      if (!run.wasComparedBy(link)) {
        return true;
      }
    }
    return false;
  }

  private void dial(List<Address> stores) {
    List<Address> wanted = new ArrayList<>();
    int up = 0;
    for (Address store : stores.subList(0, Math.min(dialled, stores.size()))) {
      if (up < TIMEKEEPERS) {
        wanted.add(store);
        up += timekeepers.upTo(store) == null ? 0 : 1;
      }
    }
    dialled = Math.max(TIMEKEEPERS, wanted.size());
    if (up == TIMEKEEPERS || timekeepers.links().isEmpty()) {
      widenAtMillis = clock.millis() + WIDEN_MILLIS;
    } else if (clock.millis() >= widenAtMillis) {
      widenAtMillis = clock.millis() + WIDEN_MILLIS;
      dialled++;
    }
    timekeepers.keep(wanted);
  }

  void lookForJump() {
    long beforeWallMicros = lookedAtWallMicros;
    lookedAtWallMicros = clock.wallMicros();
    Provenance now = Objects.requireNonNull(source.get());
    if (!now.sharesClock(provenance())) {
      long earlierBootMicros = provenance().bootMicros();
      latest = now;
      runs.values().forEach(run -> run.clockWasSet(beforeWallMicros, earlierBootMicros));
      timekeepers.links().forEach(TimekeeperLink::clockWasSet);
    }
  }

  /** As of the last look. */
  Provenance provenance() {
    return Objects.requireNonNull(latest);
  }

  /** Those that are up. */
  List<TimekeeperLink> links() {
    return timekeepers.links().stream().filter(TimekeeperLink::isUp).toList();
  }

  /** Whether pages should wait a moment, lest a checker trust times that are in a breach. */
  boolean holdsBackPages() {
    if (!runs.isEmpty()) {
      lookForJump();
    }
    for (RunClock run : runs.values()) {
      if (run.holdsBackPages()) {
        return true;
      }
    }
    return false;
  }

  @Nullable ClockOffset offset() {
    return timekeepers.links().stream()
        .map(TimekeeperLink::offset)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  boolean isOwnCluster(String id) {
    return cluster.equals(id);
  }

  Message question(@Nullable ClockReading reading, List<String> runNames) {
    return new Message.ClockQuestion(host, provenance().machine(), reading, runNames);
  }

  List<String> runsToCompare(TimekeeperLink link) {
    return runs.values().stream()
        .sorted(Comparator.comparing(run -> run.wasComparedBy(link)))
        .limit(Message.MAX_RUNS)
        .map(run -> run.name)
        .toList();
  }

  void compared(TimekeeperLink link, long timekeeper, ClockDifference difference) {
    RunClock run = runs.get(difference.run());
    if (run != null) {
      run.compared(link, timekeeper, difference);
    }
  }
}
