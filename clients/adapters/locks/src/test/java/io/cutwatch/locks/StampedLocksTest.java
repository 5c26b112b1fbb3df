package io.cutwatch.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Boardless;
import io.cutwatch.harness.Overlaps;
import io.cutwatch.harness.Patience;
import io.cutwatch.junit.TestRun;
import io.cutwatch.locks.StampedLocks.Action;
import io.cutwatch.locks.StampedLocks.Held;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Key;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule of a handover, over a store that fails as each test says. The test is the lock. */
@Timeout(120)
class StampedLocksTest {
  private static final Action<RuntimeException> NOTHING = () -> {};
  private static final WatchSpec TWO_HOLDS =
      new WatchSpec("two", "AT LEAST 2 HOLDS lock[$key]@*", null);

  private final Map<String, Set<String>> stored = new HashMap<>();

  private synchronized List<String> exchange(String lock, String added, List<String> removed) {
    Set<String> entries = stored.computeIfAbsent(lock, absent -> new HashSet<>());
    entries.add(added);
    removed.forEach(entries::remove);
    return List.copyOf(entries);
  }

  private synchronized List<String> entries() {
    return stored.values().stream().flatMap(Set::stream).toList();
  }

  private synchronized void goBackTo(List<String> entries) {
    stored.replaceAll((lock, newer) -> new HashSet<>(entries));
  }

  private synchronized void wipe() {
    stored.clear();
  }

  @Test
  void aPathThatForgotTheLockIsNotOrderedByIt() {
    try (TestRun run = start()) {
      takeTurn(locks(run.probe("a")));
      run.probe("careless").keyedFlag("lock").set("k", true);
      run.probe("careless").keyedFlag("lock").set("k", false);
      takeTurn(locks(run.probe("b")));
      assertThat(Overlaps.found(run, "lock"))
          .containsExactlyInAnyOrder("k a+careless", "k b+careless");
      assertThat(entries()).as("entries do not pile up").hasSize(1);
    }
  }

  @Test
  void anInnerReleaseLeavesTheLockHeld() {
    try (TestRun run = start()) {
      StampedLocks a = locks(run.probe("a"));
      Held<RuntimeException> outer = a.acquired("k", NOTHING);
      List<String> claimed = entries();
      takeTurn(a);
      assertThat(entries()).isEqualTo(claimed);
      takeTurn(locks(run.probe("b")));
      CompletableFuture.runAsync(outer::close).join();
      takeTurn(locks(run.probe("c")));
      takeTurn(a);
      assertThat(Overlaps.found(run, "lock")).containsExactly("k a+b");
    }
  }

  @Test
  void theStampIsStoredBeforeTheReleaseEvenIfTheWorkFailsOnAnInterruptedThread() {
    try (TestRun run = start()) {
      StampedLocks a = locks(run.probe("a"));
      StampedLocks b = locks(run.probe("b"));
      IOException failure = new IOException("the program's");
      Action<IOException> work =
          () -> {
            Thread.currentThread().interrupt();
            throw failure;
          };
      assertThatThrownBy(() -> a.run("k", () -> {}, () -> takeTurn(b), work)).isSameAs(failure);
      assertThat(Thread.interrupted()).isTrue();
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @Test
  void aFailedAcquireHoldsNothingAndReleasesNothing() {
    try (TestRun run = start()) {
      List<String> calls = new ArrayList<>();
      Action<IOException> refused =
          () -> {
            throw new IOException("timed out");
          };
      StampedLocks a = locks(run.probe("a"));
      assertThatThrownBy(
              () -> a.run("k", refused, () -> calls.add("release"), () -> calls.add("work")))
          .hasMessage("timed out");
      assertThat(calls).isEmpty();
      assertThat(entries()).isEmpty();
    }
  }

  @Test
  void withNoRunOnlyTheProgramsCodeRunsAndEachReleaseOnce() {
    List<String> calls = new ArrayList<>();
    StampedLocks locks = locks(Probe.open("a"));
    assertThat(locks.call("k", () -> calls.add("acquire"), () -> calls.add("release"), () -> 7))
        .isEqualTo(7);
    Held<RuntimeException> held = locks.acquired("k", () -> calls.add("once"));
    held.close();
    held.close();
    assertThat(calls).containsExactly("acquire", "release", "once");
    assertThat(entries()).isEmpty();
  }

  @Test
  void aHolderOnAnotherHostThatLeftOnlyItsClaimIsADoubt() {
    try (TestRun run = start()) {
      var isAway = new AtomicBoolean();
      locks(Boardless.of(run.probe("a")), isAway::get)
          .run("k", NOTHING, NOTHING, () -> isAway.set(true));
      takeTurn(locks(run.probe("b")));
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
      isAway.set(false);
    }
  }

  @Test
  void soIsOneThatLeftNothingInAnOutageThatItsSuccessorSaw() {
    try (TestRun run = start()) {
      var isAway = new AtomicBoolean();
      var hasReconnected = new AtomicBoolean();
      StampedLocks b = locks(run.probe("b"), isAway::get);
      takeTurn(b);
      isAway.set(true);
      b.run("other", NOTHING, NOTHING, NOTHING);
      takeTurn(locks(Boardless.of(run.probe("a")), () -> !hasReconnected.get()));
      isAway.set(false);
      takeTurn(b);
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
      hasReconnected.set(true);
    }
  }

  @Test
  void soIsOneThatLeftNothingInAnOutageThatNobodyElseSaw() {
    var isAway = new AtomicBoolean(true);
    try (TestRun run = start()) {
      takeTurn(locks(run.probe("b")));
      takeTurn(locks(Boardless.of(run.probe("a")), isAway::get));
      takeTurn(locks(run.probe("b")));
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    } finally {
      isAway.set(false);
    }
  }

  @Test
  void aStampThatCouldNotBeStoredArrivesOnceTheStoreIsBack() throws Exception {
    try (TestRun run = start()) {
      var isAway = new AtomicBoolean(true);
      takeTurn(locks(Boardless.of(run.probe("a")), isAway::get));
      isAway.set(false);
      while (entries().isEmpty()) {
        Thread.sleep(10);
      }
      takeTurn(locks(run.probe("b")));
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @Test
  void aSilentStoreHoldsUpNobodyAndHidesNoOverlapInRealTime() throws Exception {
    var answers = new CountDownLatch(1);
    StampStore silent =
        (lock, added, removed) -> {
          answers.await();
          return List.of();
        };
    try (TestRun run = start()) {
      var b = new StampedLocks(run.probe("b"), "lock", silent);
      var a = new StampedLocks(run.probe("a"), "lock", silent);
      Patience.real(() -> a.run("k", NOTHING, NOTHING, () -> takeTurn(b)));
      assertThat(Overlaps.found(run, "lock")).containsExactly("k a+b");
    } finally {
      answers.countDown();
    }
  }

  /** A call of the store that the test holds back outlasts any limit, however slow the machine. */
  @ParameterizedTest
  @CsvSource({"a, next", "a, ''", "b, claim"})
  void aCallThatMissesTheRealLimitIsADoubt(String process, String entryPrefix) throws Exception {
    var answers = new CountDownLatch(1);
    StampStore slow =
        (lock, added, removed) -> {
          if (added.startsWith(entryPrefix)) {
            answers.await();
          }
          return exchange(lock, added, removed);
        };
    try (TestRun run = start()) {
      for (String name : List.of("a", "b")) {
        Probe probe = name.equals("a") ? Boardless.of(run.probe(name)) : run.probe(name);
        if (name.equals(process)) {
          Patience.real(() -> takeTurn(new StampedLocks(probe, "lock", slow)));
        } else {
          takeTurn(locks(probe));
        }
      }
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    } finally {
      answers.countDown();
    }
  }

  @ParameterizedTest
  @EnumSource
  void noFailureOrLossOfTheStoreRaisesAFalseAlarm(StampKind kind) {
    Random random = new Random(kind.ordinal());
    var hasEnded = new AtomicBoolean();
    try (TestRun run = TestRun.start(List.of(Overlaps.of("lock")), kind)) {
      for (int turn = 0; turn < 200; turn++) {
        var isAway = new AtomicBoolean(random.nextInt(8) == 0);
        boolean failsLater = isAway.get() || random.nextInt(8) == 0;
        locks(run.probe("p" + random.nextInt(10)), () -> isAway.get() && !hasEnded.get())
            .run("k" + turn / 8, NOTHING, NOTHING, () -> isAway.set(failsLater));
        if (random.nextInt(10) == 0) {
          wipe();
        }
      }
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    } finally {
      hasEnded.set(true);
    }
  }

  @Test
  void whatAnEarlierRunLeftDoesNoHarm() {
    try (TestRun earlier = start()) {
      takeTurn(locks(earlier.probe("a")));
      locks(earlier.probe("b")).acquired("k", NOTHING);
    }
    List<String> left = entries();
    try (TestRun run = start()) {
      IntStream.range(0, 3).forEach(i -> takeTurn(locks(run.probe("p" + i))));
      assertThat(Overlaps.found(run, "lock")).isEmpty();
      assertThat(entries()).containsAll(left).hasSize(left.size() + 1);
    }
  }

  @Test
  void twoRunsAtOnceLeaveEachOthersStampsAlone() {
    try (TestRun run = start();
        TestRun other = start()) {
      takeTurn(locks(run.probe("a")));
      takeTurn(locks(other.probe("a")));
      takeTurn(locks(run.probe("b")));
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, NEVER_HELD",
    "true, false, INCOMPLETE",
    "false, true, INCOMPLETE",
    "false, false, INCOMPLETE"
  })
  void twoAcquiresOfOneThreadAreOneHolderOnlyIfTheyEndAsAReentryDoes(
      boolean onThatThread, boolean latestFirst, Verdict verdict) {
    try (TestRun run = startCountingHolds()) {
      StampedLocks locks = locks(run.probe("a"));
      Held<RuntimeException> first = locks.acquired("k", NOTHING);
      Held<RuntimeException> second = locks.acquired("k", NOTHING);
      for (var held : latestFirst ? List.of(second, first) : List.of(first, second)) {
        if (onThatThread) {
          held.close();
        } else {
          CompletableFuture.runAsync(held::close, work -> new Thread(work).start()).join();
        }
      }
      takeTurn(locks);
      assertThat(Overlaps.verdict(run, "two")).isEqualTo(verdict);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, INCOMPLETE", "1, INCOMPLETE", "2, NEVER_HELD"})
  void furtherAcquiresThatAreOpenWhenTheProcessEndsAreAGap(int ended, Verdict verdict) {
    try (TestRun run = startCountingHolds()) {
      StampedLocks locks = locks(run.probe("a"));
      locks.acquired("k", NOTHING);
      Held<RuntimeException> second = locks.acquired("k", NOTHING);
      List.of(locks.acquired("k", NOTHING), second).subList(0, ended).forEach(Held::close);
      run.probe("a").close();
      assertThat(Overlaps.verdict(run, "two")).isEqualTo(verdict);
    }
  }

  /** No watch ends never-held while a process lives, so a finish cannot come before that gap. */
  @Test
  void soAreTwoThatAreOpenAtTheFinish(@TempDir Path directory) throws Exception {
    Path spool = directory.resolve("spool");
    try (var node = EmbeddedNode.shipping(directory.resolve("node"), spool, "run")) {
      node.startRun("run", RunStart.watching(List.of(TWO_HOLDS)));
      try (Probe probe = Probe.builder("a").run("run").spool(spool).open()) {
        StampedLocks locks = locks(probe);
        locks.acquired("k", NOTHING);
        locks.acquired("k", NOTHING);
        node.finishRun("run", RunFinish.of(List.of("a")));
        awaitGap(node, "history not finished");
      }
      awaitGap(node, "a call of the probe could not be recorded");
    }
  }

  private static void awaitGap(EmbeddedNode node, String reason) throws InterruptedException {
    while (!gapsOf(node).contains(reason)) {
      assertThat(node.report("run", 0).verdict()).isNotEqualTo(Verdict.NEVER_HELD);
      Thread.sleep(10);
    }
  }

  private static List<String> gapsOf(EmbeddedNode node) {
    return node.report("run", 0).watches().get(0).gaps().stream().map(Gap::reason).toList();
  }

  @Test
  void butANestedRunIsAReentry() {
    try (TestRun run = startCountingHolds()) {
      StampedLocks locks = locks(run.probe("a"));
      locks.run("k", NOTHING, NOTHING, () -> locks.run("k", NOTHING, NOTHING, run::finish));
      assertThat(Overlaps.verdict(run, "two")).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  private static TestRun startCountingHolds() {
    return TestRun.start(List.of(TWO_HOLDS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostClaimThatTheBoardCannotShowIsADoubt(boolean hasBoard) {
    try (TestRun run = start()) {
      var isAway = new AtomicBoolean(true);
      StampedLocks b = locks(hasBoard ? run.probe("b") : Boardless.of(run.probe("b")));
      Probe a = run.probe("a");
      takeTurn(b);
      takeTurn(locks(a, isAway::get));
      IntStream.range(0, 70_000).forEach(id -> a.board().put(id, new byte[16]));
      takeTurn(b);
      isAway.set(false);
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void aRedisClientThatWasNotLentIsNotRetriedInTheBackgroundAndStillPaysWhatItOwes() {
    var calls = new AtomicInteger();
    var isAway = new AtomicBoolean(true);
    var store =
        new RedisStamps(
            (script, keys, arguments) -> {
              calls.incrementAndGet();
              if (isAway.get() || Thread.currentThread().isInterrupted()) {
                throw new IOException("refused");
              }
              return exchange(
                  keys.get(0), arguments.get(1), arguments.subList(2, arguments.size()));
            });
    try (TestRun run = start()) {
      var a = new StampedLocks(run.probe("a"), "lock", store);
      takeTurn(a);
      isAway.set(false);
      a.run("other", NOTHING, NOTHING, Thread.currentThread()::interrupt);
      assertThat(Thread.interrupted()).isTrue();
      takeTurn(new StampedLocks(run.probe("b"), "lock", store));
      assertThat(calls).as("two for each turn, and one for the debt").hasValue(7);
      assertThat(store.isThreadSafe()).isFalse();
      assertThat(Overlaps.found(run, "lock")).isEmpty();
    }
  }

  @Test
  void aStampThatAnUnknownClientOwesIsNoFalseAlarmWhileItsProgramIdles() {
    var isAway = new AtomicBoolean();
    var store =
        new RedisStamps(
            (script, keys, arguments) -> {
              if (isAway.get()) {
                throw new IOException("refused");
              }
              return exchange(
                  keys.get(0), arguments.get(1), arguments.subList(2, arguments.size()));
            });
    try (TestRun run = start()) {
      var b = new StampedLocks(run.probe("b"), "lock", store);
      takeTurn(b);
      isAway.set(true);
      takeTurn(new StampedLocks(Boardless.of(run.probe("a")), "lock", store));
      isAway.set(false);
      takeTurn(b);
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void aStoreThatSaysItMayHaveOlderDataIsAGap() {
    try (TestRun run = start()) {
      StampedLocks b = locks(run.probe("b"));
      takeTurn(b);
      List<String> replicated = new ArrayList<>(entries());
      replicated.add("failed-over");
      takeTurn(locks(Boardless.of(run.probe("a"))));
      goBackTo(replicated);
      takeTurn(b);
      assertThat(Overlaps.verdict(run, "lock")).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void locksWithDifferentBinaryKeysDoNotShareStamps() {
    try (TestRun run = start()) {
      StampedLocks locks = locks(run.probe("a"));
      for (int id : new int[] {200, 201, 200}) {
        locks.run(Key.of("order", new byte[] {(byte) id}), NOTHING, NOTHING, NOTHING);
      }
      assertThat(stored).hasSize(2);
    }
  }

  private static void takeTurn(StampedLocks locks) {
    locks.run("k", NOTHING, NOTHING, NOTHING);
  }

  private StampedLocks locks(Probe probe) {
    return locks(probe, () -> false);
  }

  private StampedLocks locks(Probe probe, BooleanSupplier isAway) {
    return new StampedLocks(
        probe,
        "lock",
        (lock, added, removed) -> {
          if (isAway.getAsBoolean()) {
            throw new IOException("the store is away");
          }
          return exchange(lock, added, removed);
        });
  }

  private static TestRun start() {
    return TestRun.start(List.of(Overlaps.of("lock")));
  }
}
