package io.cutwatch.node;

import io.cutwatch.node.peers.NodeHealth.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures how many cores this process uses, and how many more it could. The JVM's own figure would
 * count as idle the cores that a hypervisor has taken, and those on which the process may not run.
 */
final class CoreMeter {
  private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long NANOS_PER_TICK = 10_000_000;
  private static final String ALLOWED = "Cpus_allowed_list:";

  // The columns of /proc/stat.
  private static final int IDLE = 4;
  private static final int AWAITING_DISK = 5;

  private record Reading(long atNanos, long ownNanos, long idleNanos) {}

  private @Nullable Reading last;
  private volatile Cores latest = Cores.UNKNOWN;

  Cores latest() {
    return latest;
  }

  /** Call it often, on one thread. */
  void readIfDue(long nowNanos) {
    if (last != null && nowNanos - last.atNanos() < PERIOD_NANOS) {
      return;
    }
    try {
      long ownNanos =
          ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
      long idleNanos =
          idleNanos(
              Files.readAllLines(Path.of("/proc/stat")),
              Files.readAllLines(Path.of("/proc/self/status")));
      take(nowNanos, ownNanos, idleNanos, Runtime.getRuntime().availableProcessors());
    } catch (IOException noFileIsFree) {
      latest = Cores.UNKNOWN;
    }
  }

  /** A container's quota leaves it only so many {@code processors}, whatever else is idle. */
  void take(long nowNanos, long ownNanos, long idleNanos, int processors) {
    if (last != null) {
      double elapsed = (double) (nowNanos - last.atNanos());
      double own = (ownNanos - last.ownNanos()) / elapsed;
      double idle = (idleNanos - last.idleNanos()) / elapsed;
      latest = new Cores(own, Math.max(0, Math.min(idle, processors - own)));
    }
    last = new Reading(nowNanos, ownNanos, idleNanos);
  }

  /** Of the cores that the process's status allows it. */
  static long idleNanos(List<String> stat, List<String> status) {
    var allowed = new BitSet();
    for (String line : status.stream().filter(each -> each.startsWith(ALLOWED)).toList()) {
      for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
        String[] ends = range.split("-", -1);
        allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
      }
    }
    return stat.stream()
            .map(line -> line.split(" +", -1))
            .filter(
                row ->
                    row[0].matches("cpu\\d+") && allowed.get(Integer.parseInt(row[0].substring(3))))
            .mapToLong(row -> Long.parseLong(row[IDLE]) + Long.parseLong(row[AWAITING_DISK]))
            .sum()
        * NANOS_PER_TICK;
  }
}
