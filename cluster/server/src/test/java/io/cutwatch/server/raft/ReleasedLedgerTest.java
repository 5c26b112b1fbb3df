package io.cutwatch.server.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Findings;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Verdict;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.TermCount;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.raft.disk.MemoryMark;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Opens the directory that release 0.1.0 left when it was killed. It has two runs that are alike:
 * one in a snapshot, and one in the log after it.
 */
class ReleasedLedgerTest extends ClusterFixture {
  private static final Address WRITTEN_BY = Address.parse("127.83.41.7:17400");
  private static final List<String> RUNS = List.of("in-snapshot", "in-log");

  private FileChannel turn;
  private Path note;

  /** The voter's note in memory from another run of this test would show its files to be old. */
  @BeforeEach
  void unpackOnAFreshMachine() throws IOException {
    unpack("/ledger-0.1.0.zip", root);
    note = MemoryMark.file(new VoterDisk(root.resolve("voter")).identity().seat().id());
    turn = FileChannel.open(Path.of(note + ".lock"), CREATE, WRITE);
    turn.lock();
    Files.deleteIfExists(note);
  }

  @AfterEach
  void endTurn() throws IOException {
    Files.deleteIfExists(note);
    turn.close();
  }

  @Test
  void itOpensWholeAndCarriesOn() throws IOException {
    try (RaftLedger ledger = open()) {
      LedgerView view = ledger.view();
      assertThat(view.deletedRuns()).containsExactly("deleted");
      assertThat(view.hosts()).containsExactly(HostId.named("host"));
      for (String name : RUNS) {
        assertAsWritten(view, view.run(name));
        long facts = view.run(name).facts().version();
        var otherHalf = new Conclusion("half", facts, List.of(), List.of(), 0, 2);
        cluster.done(ledger.submit(new Command.Conclude(name, 4, otherHalf)));
        cluster.done(ledger.submit(new Command.RaiseSpread(name, 2)));
      }
    }
    try (RaftLedger ledger = open()) {
      for (String name : RUNS) {
        assertThat(ledger.view().run(name).watch("half").verdict()).isEqualTo(Verdict.NEVER_HELD);
        assertThat(ledger.view().run(name).spread().size()).isEqualTo(2);
      }
    }
  }

  private static void assertAsWritten(LedgerView view, Run run) {
    assertThat(run.spread().size()).isEqualTo(1);
    assertThat(run.facts().roster()).containsExactly("a", "b");
    assertThat(run.facts().listed())
        .containsExactly(new Listed(1, "a", 10, 3), new Listed(2, "b", 20, 4));
    assertThat(run.facts().losses()).hasSize(1);
    assertThat(run.watch("clash").spec().sinceMicros()).isEqualTo(9);
    assertThat(view.detections(run.name(), "clash", 0, 10))
        .extracting(RecordedDetection::detection)
        .isEqualTo(Findings.range("clash", 0, 3));
    long facts = run.facts().version();
    List<TermCount> terms = List.of(new TermCount("up@a", 0, "upp@a"));
    List<Gap> gaps = List.of(new Gap("b", "abandoned", true, "2", 3L, null));
    assertThat(run.watch("quiet").conclusion())
        .isEqualTo(new Conclusion("quiet", facts, List.of(), terms));
    assertThat(run.watch("gapped").conclusion())
        .isEqualTo(new Conclusion("gapped", facts, gaps, terms));
    assertThat(run.watch("half").conclusion()).isNull();
  }

  private RaftLedger open() {
    // The files fix only its name. Listening there would collide with another build on this
    // machine.
    Address listen = cluster.address(0);
    var config = new RaftLedgerConfig(WRITTEN_BY, listen, root, false, List.of(), null);
    var ledger = RaftLedger.start(config, to -> listen.ledger());
    cluster.done(ledger.barrier());
    return ledger;
  }

  private void unpack(String resource, Path directory) throws IOException {
    try (var zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(zip, path);
        }
      }
    }
  }
}
