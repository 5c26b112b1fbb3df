package io.cutwatch.load.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.launch.FreePorts;
import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Payload;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Tidewater;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.probe.StampKind;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RigTest {
  private static final Workload TINY =
      new Workload(0.01, 6_000, 1, Shape.STANDARD, Payload.SMALL, 0, 0, 4_000, 40, 14);

  @TempDir Path directory;

  @Test
  void closingAWorkspaceEndsItsChildrenAndDeletesItsData() throws IOException {
    Process child;
    try (Workspace workspace = new Workspace(directory)) {
      child = workspace.start(new ProcessBuilder("sleep", "600"), "log");
    }
    assertThat(child.onExit().join().exitValue()).isNotZero();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void meterCountsBothDirectionsOnceAndRemembersClosedConnections() throws IOException {
    Address node = FreePorts.forNodes(1).get(0);
    NodeMeter meter = new NodeMeter(node);
    try (ServerSocket store = new ServerSocket()) {
      store.bind(node.store().resolve());
      try (Socket client = new Socket(node.host(), node.store().port());
          Socket accepted = store.accept()) {
        client.getOutputStream().write(new byte[1_000]);
        accepted.getOutputStream().write(accepted.getInputStream().readNBytes(1_000), 0, 234);
        assertThat(client.getInputStream().readNBytes(234)).hasSize(234);
        Usage.Part part = meter.read();
        assertThat(part.wireBytes()).isEqualTo(Map.of("store", 1_234L));
        assertThat(part.cpuMicros()).isPositive();
        assertThat(part.peakResidentBytes()).isPositive();
        assertThat(meter.read().wireBytes()).isEqualTo(part.wireBytes());
      }
      // A FIN takes up one byte of sequence space.
      assertThat(meter.read().wireBytes().get("store")).isBetween(1_234L, 1_235L);
    }
  }

  @Test
  void serviceRunsAcrossThisMachineAndAnAgentThatAdmitsOnlyItsCredential() throws Exception {
    Path file = directory.resolve("credential");
    Credential credential =
        Credential.load(Files.copy(Path.of("../../testing/credentials/ours.p12"), file));
    Credential other = Credential.load(Path.of("../../testing/credentials/theirs.p12"));
    Address anyPort = new Address(Address.LOOPBACK, 0);
    try (Workspace workspace = new Workspace(directory);
        Agent agent = new Agent(workspace, anyPort, new ClusterAccess(List.of(), file), 0)) {
      new Thread(agent::serve).start();
      Address address = new Address(Address.LOOPBACK, agent.port());
      try (Host stranger = new RemoteHost(address, other)) {
        assertThatThrownBy(stranger::usage).hasMessageContaining("agent " + address);
      }
      try (Host here = new LocalHost(workspace, Address.LOOPBACK);
          Host there = new RemoteHost(address, credential)) {
        Service service = new Service(List.of(here, there));
        long noticeMicros = service.launch(TINY, null, StampKind.DIRECT, 2);
        service.begin(Mark.nowMicros() + noticeMicros);
        // Both hosts answer while a process of each is stopped.
        service.setPaused(0, true);
        service.setPaused(1, true);
        List<Mark> marks = new ArrayList<>(service.sample().marks());
        service.setPaused(0, false);
        service.setPaused(1, false);
        while (marks.stream().filter(mark -> mark.subject() == Mark.SPLIT_BRAIN).count() < 3) {
          Thread.sleep(100);
          marks.addAll(service.sample().marks());
        }
        Progress last = service.stop();
        assertThat(last.jvms()).isEqualTo(4);
        assertThat(last.count(Counter.PAYLOAD_BYTES)).isEqualTo(64 * last.count(Counter.DELIVERED));
        assertThat(last.count(Counter.STAMP_BYTES)).isZero();
        assertThat(marks.stream().collect(Collectors.groupingBy(Mark::subject)))
            .hasSizeGreaterThan(1);
      }
    }
  }

  @Test
  void everyProcessHasOneSeatAndAHostHasFewRegions() {
    Layout topology =
        new Tidewater(new Workload(16.67, 1e6, 1, Shape.STANDARD, Payload.SMALL, 0, 0, 1, 0, 1));
    List<List<Integer>> shares = Seating.of(topology, 940);
    assertThat(shares.stream().flatMap(List::stream).distinct().count()).isEqualTo(10_030);
    for (List<Integer> share : shares) {
      assertThat(share).hasSizeBetween(10, 11);
      assertThat(share.stream().map(topology::region).distinct()).hasSizeLessThanOrEqualTo(2);
    }
  }

  @Test
  void eachMachineGetsAShareForEachOfItsShippersUntilProcessesRunOut() {
    Layout eight = new Tidewater(TINY);
    assertThat(Seating.byHost(eight, List.of(3, 1, 6, 2)).stream().map(List::size))
        .containsExactly(3, 1, 4);
  }

  @Test
  void clockOffsetTrustsTheQuickestRoundTripUntilTheClockIsSet() {
    ClockOffset clock = new ClockOffset();
    clock.add(0, 5_100, 200);
    clock.add(1_000, 14_000, 10_000);
    assertThat(List.of(clock.aheadMicros(), clock.errorMicros())).containsExactly(5_000L, 100L);
    clock.add(20_000, 920_500, 21_000);
    assertThat(clock.aheadMicros()).isEqualTo(900_000);
  }

  @Test
  void usageGoesOnGrowingWhenAMachineIsReplaced() {
    Usage.Part old = new Usage.Part(900, 50, 60, Map.of("store", 700L));
    Usage.Part fresh = new Usage.Part(30, 10, 10, Map.of("store", 5L));
    assertThat(old.plusGrowth(old, fresh).plusGrowth(fresh, fresh))
        .isEqualTo(new Usage.Part(930, 10, 60, Map.of("store", 705L)));
  }

  @Test
  void deathOfAWorkerFailsTheRun() throws IOException {
    try (Workspace workspace = new Workspace(directory);
        Host here = new LocalHost(workspace, Address.LOOPBACK)) {
      Host.Share noSuchProcess =
          new Host.Share(TINY, null, StampKind.DIRECT, 1, List.of(List.of(0, 99)));
      assertThatThrownBy(() -> here.launch(noSuchProcess))
          .hasMessageContaining("there is no process 99");
    }
  }
}
