package io.cutwatch.harness;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Report;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Judges an adapter by verdicts. A giver holds a token, lets go, and says so over one path of a
 * transport; then a taker takes it. Only a stamp on that path can show that the two never held it
 * together.
 */
public final class Handover {
  private static final List<WatchSpec> WATCHES =
      List.of(
          new WatchSpec("both", "token@giver AND token@taker", null),
          // Always detected, and so shows how many unstamped messages the taker had by its end.
          new WatchSpec("end", "end@taker", null));

  private final TestRun run;
  private final Probe giver;
  private final Probe taker;
  private final boolean stamped;
  private final CountDownLatch taken = new CountDownLatch(1);

  /** Calls {@link #release} and {@link #take}, with a transport between them. */
  public interface Program {
    void run(Handover handover) throws Exception;
  }

  /**
   * @param unstamped how many messages reached the taker with no stamp
   */
  public record Outcome(Verdict verdict, long unstamped) {}

  private Handover(TestRun run, boolean stamped) {
    this.run = run;
    this.giver = run.probe("giver");
    this.taker = run.probe("taker");
    this.stamped = stamped;
  }

  /** Asserts never held with the adapter, for each kind of stamp, and detected without it. */
  public static void assertOrderedByStamps(Program program) throws Exception {
    assertOutcome(program, Verdict.NEVER_HELD, 0);
    assertThat(play(program, StampKind.VECTOR, false).verdict())
        .as("without the adapter")
        .isEqualTo(Verdict.DETECTED);
  }

  /** Asserts the outcome with the adapter, for each kind of stamp. */
  public static void assertOutcome(Program program, Verdict verdict, long unstamped)
      throws Exception {
    for (StampKind kind : StampKind.values()) {
      assertThat(play(program, kind, true))
          .as("with %s stamps", kind)
          .isEqualTo(new Outcome(verdict, unstamped));
    }
  }

  /** Asserts that the run is incomplete, and that its one gap is a doubt of the taker. */
  public static void assertGapAtTaker(Program program, long unstamped) throws Exception {
    for (StampKind kind : StampKind.values()) {
      Report report = report(program, kind, true);
      assertThat(outcomeOf(report)).isEqualTo(new Outcome(Verdict.INCOMPLETE, unstamped));
      assertThat(watch(report, "both").gaps())
          .singleElement()
          .matches(gap -> gap.process().equals("taker") && gap.hasADoubt());
    }
  }

  /** The verdict with the adapter, which must be the same for each kind of stamp. */
  public static Verdict verdictOf(Program program) throws Exception {
    Verdict direct = play(program, StampKind.DIRECT, true).verdict();
    if (play(program, StampKind.VECTOR, true).verdict() != direct) {
      throw new IllegalStateException("only direct stamps give " + direct);
    }
    return direct;
  }

  private static Outcome play(Program program, StampKind kind, boolean stamped) throws Exception {
    return outcomeOf(report(program, kind, stamped));
  }

  private static Report report(Program program, StampKind kind, boolean stamped) throws Exception {
    try (TestRun run = TestRun.start(WATCHES, kind)) {
      Handover handover = new Handover(run, stamped);
      handover.giver.flag("token").set(true);
      program.run(handover);
      handover.awaitTaken();
      handover.taker.flag("end").set(true);
      return run.finish();
    }
  }

  private static Outcome outcomeOf(Report report) {
    long unstamped = watch(report, "end").detections().get(0).detection().cut().get(0).unstamped();
    return new Outcome(watch(report, "both").verdict(), unstamped);
  }

  private static WatchReport watch(Report report, String name) {
    return report.watches().stream().filter(w -> w.name().equals(name)).findAny().orElseThrow();
  }

  /** The giver's probe for its transport, or null if it is to go without the adapter. */
  public @Nullable Probe giver() {
    return stamped ? giver : null;
  }

  /** The taker's probe for its transport, or null if it is to go without the adapter. */
  public @Nullable Probe taker() {
    return stamped ? taker : null;
  }

  /** The probe of a third process, which never has the token. */
  public Probe bystander() {
    return run.probe("bystander");
  }

  public void release() {
    giver.flag("token").set(false);
  }

  /**
   * Returns once the cluster has all that is recorded so far. A doubt at the sender counts only if
   * the checker has it in time.
   */
  public void awaitShipped() {
    awaitShipped(run);
  }

  public static void awaitShipped(TestRun run) {
    Map<String, String> variables = run.environment();
    var spool = new Spool(Path.of(requireNonNull(variables.get(ProbeBuilder.SPOOL_VARIABLE))));
    try {
      for (SpoolEntry history : spool.runs().get(0).histories()) {
        while (!isShipped(history)) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isShipped(SpoolEntry history) throws IOException {
    try (SpoolReader reader = history.open()) {
      return reader.released() == reader.length();
    }
  }

  public void take() {
    taker.flag("token").set(true);
    taken.countDown();
  }

  public void awaitTaken() {
    await(taken);
  }

  /** Waits for a latch, from code that may not throw a checked exception. */
  public static void await(CountDownLatch latch) {
    try {
      assertThat(latch.await(30, TimeUnit.SECONDS)).as("the awaited step happened").isTrue();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
