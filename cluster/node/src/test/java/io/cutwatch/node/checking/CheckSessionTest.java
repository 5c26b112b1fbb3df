package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.Verdict;
import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.DataDirectory;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.Patience;
import io.cutwatch.node.Resources;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.ScriptedProbe;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a checker leaves on disk, and what its successor makes of it. */
@Timeout(60)
class CheckSessionTest {
  private final HeldLedger ledger = new HeldLedger();
  private final ScriptedHistories histories = new ScriptedHistories();
  private Path root;
  private Workspace workspace;

  @BeforeEach
  void startRun(@TempDir Path root) {
    this.root = root;
    workspace = new Workspace(root, "r");
    var watch = new WatchSpec("w", "up@a", null);
    ledger
        .real
        .submit(new Command.StartRun("r", List.of("a"), List.of(), List.of(watch), 0))
        .join();
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    script.probe().flag("up").set(true);
    script.probe().flag("other").set(true);
    histories.append("r", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
  }

  @Test
  void aCheckpointIsNotStoredAheadOfItsDetection() throws IOException {
    try (CheckSession session = open()) {
      workUntilAFindingIsSent(session);
      session.checkpoint();
      session.work();
      session.lastCheckpoint();
      assertThat(workspace.load()).isNull();
    }
    ledger.held.clear();
    checkAndCheckpoint();
    assertThat(workspace.load()).isNotNull();
    assertThat(ledger.view().run("r").watch("w").detections()).isEqualTo(1);
  }

  @Test
  void aWatchThatTookOverANameDoesNotInheritItsCheckpoint() throws IOException {
    checkAndCheckpoint();
    replaceWatch();
    checkAndCheckpoint();
    assertThat(ledger.view().run("r").watch("w").detections()).isEqualTo(1);
  }

  @Test
  void aDamagedCheckpointMeansCheckingAfresh() throws IOException {
    checkAndCheckpoint();
    Path file = Directories.list(root).get(0).resolve("checkpoint");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(workspace::load).hasMessageContaining("damaged");
    replaceWatch();
    checkAndCheckpoint();
    assertThat(ledger.view().run("r").watch("w").detections()).isEqualTo(1);
  }

  @Test
  void aCheckerThatKeepsFailingIsAnErrorAndNoVerdict() {
    var broken =
        (Histories)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Histories.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("read")) {
                    throw new IllegalStateException("a planted bug");
                  }
                  return method.invoke(histories, arguments);
                });
    try (var node =
        Resources.build(
            resources ->
                EmbeddedNode.assemble(
                    resources,
                    resources.add(DataDirectory.open(root)),
                    ledger.real,
                    broken,
                    new Checkers(),
                    run -> true))) {
      node.finishRun("r", RunFinish.of(null));
      assertThatThrownBy(() -> node.awaitVerdicts("r", Patience.PATIENCE))
          .isInstanceOf(DebuggerException.class)
          .hasMessageContaining("a planted bug");
      assertThat(node.report("r", 0).verdict()).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  private void replaceWatch() {
    ledger.real.submit(new Command.RemoveWatches("r", List.of("w"))).join();
    ledger
        .real
        .submit(new Command.AddWatches("r", List.of(new WatchSpec("w", "other@a", null))))
        .join();
  }

  private void checkAndCheckpoint() throws IOException {
    try (CheckSession session = open()) {
      workUntilAFindingIsSent(session);
      session.checkpoint();
      ledger.commitNext();
      session.lastCheckpoint();
    }
  }

  private void workUntilAFindingIsSent(CheckSession session) throws IOException {
    while (ledger.held.isEmpty() && !Thread.currentThread().isInterrupted()) {
      session.work();
    }
  }

  private CheckSession open() throws IOException {
    var inbox = new Inbox();
    inbox.runIsNow(ledger.view().run("r"));
    var setting =
        new Worker.Setting(
            ledger,
            histories,
            root,
            new MemoryBudget(),
            job -> Duration.ZERO,
            (job, workspace) -> {},
            true,
            null);
    return new CheckSession(
        Job.whole("r"),
        setting,
        inbox,
        new Feed("r", Base.START, histories, inbox),
        new Footing(() -> {}),
        16 << 20);
  }
}
