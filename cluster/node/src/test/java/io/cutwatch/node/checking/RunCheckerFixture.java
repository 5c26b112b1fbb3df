package io.cutwatch.node.checking;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Opens the checkers of one node on a made-up clock. The run "r" has been started. */
abstract class RunCheckerFixture {
  final HeldLedger ledger = new HeldLedger();
  final ScriptedHistories histories = new ScriptedHistories();
  final ManualScheduler time = new ManualScheduler();
  MemoryAccount memory = new MemoryAccount(32 << 20);
  Lenders lenders = Lenders.NONE;
  Path root;
  Workspace workspace;
  JobSnapshots saved;

  @BeforeEach
  void startRun(@TempDir Path root) {
    this.root = root;
    workspace = new Workspace(Job.whole("r").directory(root));
    start("r");
  }

  void start(String run) {
    var watches = List.of(new WatchSpec("w", "up@a", null));
    ledger.real.submit(new Command.StartRun(run, List.of("a"), List.of(), watches, 0)).join();
  }

  void write(String run, RunChecker... told) {
    ScriptedProbe script = ScriptedProbe.open(run, "a", 1, StampKind.DIRECT);
    script.probe().flag("up").set(true);
    script.probe().flag("other").set(true);
    histories.append(run, 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    Arrays.stream(told).forEach(checker -> checker.historyGrew(1, script.bytes().length, 0));
  }

  RunChecker open(String run, boolean first) {
    saved =
        new JobSnapshots(
            new JobSnapshots.Config(ledger, histories, root, lenders, time, Runnable::run, true));
    var context = new NodeContext(time, ledger, histories, saved, memory);
    var checker = new RunChecker(Job.whole(run), context);
    checker.runIsNow(ledger.view().run(run), first ? Lead.ALL : Lead.NONE);
    return checker;
  }
}
