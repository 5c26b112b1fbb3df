package io.cutwatch.server;

import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.shipper.Shipper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two leaders take turns through a broker that has the id of another, busier process. */
@Tag("slow")
class CollidingIdsTest extends HostFixture {
  private static final int CREATED_AT = 24;
  private static final int PROCESS_AT = 1024;

  private long id;
  private byte[] freshSpool;

  @BeforeEach
  void shipTheFirstOwner() throws Exception {
    start(RUN);
    live(RUN, "first", "owner", false);
    SpoolEntry entry = new Spool(root.resolve("first")).run(RUN).histories().get(0);
    id = entry.id();
    freshSpool = Files.readAllBytes(entry.file());
    try (Probe owner = open(RUN, "first", "owner")) {
      for (int change = 0; change < 100; change++) {
        owner.flag("busy").set(change % 2 == 0);
      }
    }
    try (Shipper shipper = ship("first", "first")) {
      assertThat(shipper.drain(PATIENCE)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"second, owner", "second, broker", "first, broker"})
  void aProcessWithAnothersIdGivesAGapAndNoFalseAlarm(String host, String broker) throws Exception {
    takeTurnsThrough(host, broker);
    ship(host, host);
    if (!host.equals("first")) {
      ship("first", "first");
    }
    eventually("the ledger knows", () -> !cluster.run(RUN).facts().losses().isEmpty());
    ship("leaders", "leaders");
    finish(RUN);

    WatchReport watch = finalWatch(RUN);
    assertThat(watch.verdict()).isEqualTo(INCOMPLETE);
    assertNamesTheCollision(watch, broker);
  }

  /** Until its host speaks, the records are those of a run in which the leaders did overlap. */
  @Test
  void theGapWarnsOfAMatchThatCameBeforeTheSecondProcessWasKnown() throws Exception {
    takeTurnsThrough("second", "broker");
    ship("first", "first");
    ship("leaders", "leaders");
    eventually("the match is reported", () -> cluster.run(RUN).detections() == 1);
    ship("second", "second");
    finish(RUN);

    assertNamesTheCollision(finalWatch(RUN), "broker");
  }

  private static void assertNamesTheCollision(WatchReport watch, String broker) {
    assertThat(watch.gaps())
        .extracting(Gap::reason)
        .anyMatch(cause -> cause.startsWith(Gap.OF_A_COLLISION) && cause.endsWith(broker + '"'));
  }

  private void takeTurnsThrough(String host, String name) throws IOException {
    plantSpool(host, name);
    try (Probe a = open(RUN, "leaders", "a");
        Probe b = open(RUN, "leaders", "b");
        Probe broker = open(RUN, host, name)) {
      a.flag("leader").set(true);
      a.flag("leader").set(false);
      broker.accept(a.stamp());
      b.accept(broker.stamp());
      b.flag("leader").set(true);
    }
  }

  /** The next probe of that name continues it, and so has the owner's id. */
  private void plantSpool(String host, String name) throws IOException {
    ByteBuffer spool = ByteBuffer.wrap(freshSpool).order(ByteOrder.LITTLE_ENDIAN);
    spool.putLong(CREATED_AT, spool.getLong(CREATED_AT) + 1);
    spool.putInt(PROCESS_AT, name.length()).put(PROCESS_AT + Integer.BYTES, name.getBytes(UTF_8));
    Path directory = new Spool(root.resolve(host)).run(RUN).directory();
    Files.write(directory.resolve("%016x-%012x.spool".formatted(Hash.of(0, name), id)), freshSpool);
    Files.deleteIfExists(directory.resolve("index"));
  }
}
