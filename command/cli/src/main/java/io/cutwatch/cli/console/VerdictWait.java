package io.cutwatch.cli.console;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Status;
import io.cutwatch.report.Units;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Waits for a run to settle, and says meanwhile what it waits for, or why it cannot. */
public final class VerdictWait {
  public static final Duration FOR_EVER = Duration.ofNanos(Long.MAX_VALUE);

  private static final Duration SLICE = Duration.ofMillis(200);

  private VerdictWait() {}

  /** It is unsettled if the time ran out, or it was to stop at a detection and there is one. */
  public static WaitEnd await(
      Debugger debugger, String run, Duration timeout, boolean stopAtFirst) {
    return await(
        debugger, run, timeout, () -> stopAtFirst && FirstDetection.exists(debugger, run, null));
  }

  public static WaitEnd await(
      Debugger debugger, String run, Duration timeout, BooleanSupplier giveUp) {
    return await(debugger, run, timeout, slice -> debugger.awaitVerdicts(run, slice), giveUp);
  }

  /** As {@link #await}, but also for the late gaps that {@link Finality} waits for. */
  public static WaitEnd awaitFinal(
      Debugger debugger, String run, Duration timeout, BooleanSupplier giveUp) {
    return await(debugger, run, timeout, new Finality(debugger, run)::await, giveUp);
  }

  private static WaitEnd await(
      Debugger debugger,
      String run,
      Duration timeout,
      Predicate<Duration> isOver,
      BooleanSupplier giveUp) {
    return WaitEnd.of(() -> poll(debugger, run, timeout, isOver, giveUp)).tellFailure();
  }

  private static boolean poll(
      Debugger debugger,
      String run,
      Duration timeout,
      Predicate<Duration> isOver,
      BooleanSupplier giveUp) {
    Progress progress = new Progress();
    long startNanos = System.nanoTime();
    for (Duration left = timeout; ; left = timeout.minusNanos(System.nanoTime() - startNanos)) {
      if (left.isNegative()) {
        return false;
      }
      if (isOver.test(left.compareTo(SLICE) < 0 ? left : SLICE)) {
        return true;
      }
      if (giveUp.getAsBoolean()) {
        return false;
      }
      progress.update(() -> state(debugger, run));
    }
  }

  private static String state(Debugger debugger, String run) {
    Status status;
    try {
      status = debugger.status();
    } catch (DebuggerException e) {
      return "waiting, since " + e.getMessage(); // Only the wait itself knows how long to try.
    }
    return checking(status, run)
        + debugger.runs().stream()
            .filter(info -> info.name().equals(run))
            .findAny()
            .flatMap(info -> AwaitedHosts.trouble(info, status))
            .map(trouble -> "; " + trouble)
            .orElse("");
  }

  private static String checking(Status status, String run) {
    return status.runs().stream()
        .filter(each -> each.name().equals(run))
        .flatMap(each -> each.watches().stream())
        .max(Comparator.comparingLong(Status.Watch::lagBytes))
        .map(VerdictWait::describe)
        .orElse("checking");
  }

  private static String describe(Status.Watch slowest) {
    return "checking "
        + slowest.name()
        + ": "
        + Units.count(slowest.detections(), "detection")
        + (slowest.lagBytes() == 0
            ? ""
            : ", " + Units.bytes(slowest.lagBytes()) + " of history to go")
        + (slowest.waitingFor().isEmpty() ? "" : ", waiting for " + slowest.waitingFor());
  }
}
