package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Insight;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A checker is saved with two detections. The history then loses all that follows the first. */
class QuestionsAfterALossTest {
  private final LocalLedger ledger = LocalLedger.inMemory();
  @TempDir Path root;
  private byte[] intact;
  private ManualScheduler time;
  private RunChecker job;

  @BeforeEach
  void saveAChecker() {
    var watches =
        List.of(new WatchSpec("early", "early@a", null), new WatchSpec("late", "late@a", null));
    ledger.submit(new Command.StartRun("r", List.of("a"), List.of(), watches, 0)).join();
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    script.probe().flag("early").set(true);
    script.probe().flag("early").set(false);
    intact = script.bytes();
    script.probe().flag("late").set(true);
    script.probe().flag("late").set(false);

    open(script.bytes());
    var stopped = job.stop();
    time.pass(Duration.ofSeconds(2));
    assertThat(stopped).isCompleted();
  }

  @Test
  void aDetectionBeforeTheLossIsExplained() {
    abandonTheTail();

    assertThat(explain("early")).isCompleted();
  }

  @Test
  @ExpectedToFail(
      value = "A question waits for all the bytes that the saved checker had read",
      withExceptions = AssertionError.class)
  void soIsItBeforeTheHistoryIsAbandoned() {
    open(intact);

    assertThat(explain("early")).isCompleted();
  }

  @Test
  void oneInWhatWasLostIsRefusedAtOnce() {
    abandonTheTail();

    assertThat(explain("late"))
        .failsWithin(Duration.ZERO)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(BadInputException.class)
        .withMessageContaining("has been lost");
  }

  private void abandonTheTail() {
    ledger.submit(new Command.Lose("r", new RunFacts.Loss(1L, "a", "abandoned"))).join();
    open(intact);
  }

  private CompletableFuture<Insight> explain(String watch) {
    Detection found =
        ledger.view().detections("r", 0, 2).stream()
            .map(recorded -> recorded.detection())
            .filter(detection -> detection.watch().equals(watch))
            .findAny()
            .orElseThrow();
    var answer = job.ask(session -> session.explain(found, watch + "@a", List.of()));
    time.pass(Duration.ofSeconds(5));
    return answer;
  }

  private void open(byte[] stored) {
    var scripted = new ScriptedHistories();
    scripted.append("r", 1, "a", ByteBuffer.wrap(stored), 0);
    InvocationHandler likeAStore =
        (self, method, arguments) -> {
          if (method.getName().equals("read")
              && (long) arguments[2] + (int) arguments[4] > stored.length) {
            throw new UncheckedIOException(new IOException("those bytes are not here"));
          }
          return method.invoke(scripted, arguments);
        };
    var histories =
        (Histories)
            Proxy.newProxyInstance(
                Histories.class.getClassLoader(), new Class<?>[] {Histories.class}, likeAStore);
    time = new ManualScheduler();
    var saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                ledger, histories, root, Lenders.NONE, time, Runnable::run, true));
    var memory = new MemoryAccount(32 << 20);
    job = new RunChecker(Job.whole("r"), new NodeContext(time, ledger, histories, saved, memory));
    job.runIsNow(ledger.view().run("r"), Lead.ALL);
    time.pass(Duration.ofSeconds(1));
  }
}
