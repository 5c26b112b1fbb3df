package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.MessageWriter;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node checks runs whose names would outgrow a frame. */
class ManyMirrorsTest {
  private static final String STEM = "語".repeat(250);
  private static final int STEM_BYTES = 750;
  private static final List<String> RUNS =
      IntStream.rangeClosed(0, Transport.MAX_FRAME_BYTES / STEM_BYTES)
          .mapToObj(number -> STEM + number)
          .toList();

  @TempDir Path directory;
  private SteppedStore node;

  @BeforeEach
  void mirrorAll() throws IOException {
    node = new SteppedStore(new CountingDisk(directory.resolve("node")), StoreLimits.DEFAULT);
    RUNS.forEach(run -> node.store.mirror(run, true));
    var members = List.of(SteppedStore.member("a"), SteppedStore.member("b"));
    node.store.viewChanged(new ClusterView("cluster", 2, members, List.of()));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void allThatItTellsAShipperFitsInFrames() {
    var link = new TestLink();
    node.shipper(link);

    assertThat(link.sent(Message.Hints.class)).isNotEmpty();
    assertThat(largestFrame(link)).isLessThan(Transport.MAX_FRAME_BYTES);
  }

  @Test
  void aPeerTellsItOfJustTheRunsThatItStillMirrors() throws IOException {
    String first = RUNS.get(0);
    String last = STEM + 9_999;
    String dropped = RUNS.get(1);
    node.store.mirror(dropped, false);
    node.store.mirror("new", true);
    assertThat(largestFrame(node.linkTo("b"))).isLessThan(Transport.MAX_FRAME_BYTES);

    var disk = new CountingDisk(directory.resolve("peer"));
    try (var peer = new SteppedStore(disk, StoreLimits.DEFAULT)) {
      // The group does not belong on the follower, so it hears only of what it mirrors.
      var members = List.of("a", "b", "c", "d").stream().map(SteppedStore::member).toList();
      var placement = new Placement(members);
      int group =
          IntStream.range(1, Placement.GROUPS)
              .filter(each -> !placement.belongsOn("a", each))
              .findFirst()
              .orElseThrow();
      peer.store.viewChanged(new ClusterView("cluster", 2, members, List.of()));
      var link = new TestLink();
      Link.Handler session = peer.store.accept(link);
      node.linkTo("b").sent.forEach(session::received);

      List.of(first, last, dropped, "new").forEach(run -> ship(peer, run, group));
      peer.ticks(1);

      assertThat(link.sent(Message.Positions.class))
          .flatExtracting(Message.Positions::positions)
          .extracting(position -> position.stream().run())
          .containsOnly(first, last, "new");
    }
  }

  private static void ship(SteppedStore to, String run, int group) {
    var stream = new StreamId(run, group, 7);
    var stretch =
        new Stretch(stream, 0, 0, List.of(SteppedStore.page((long) group << 42, 0, 10, 0)));
    to.shipper(new TestLink()).received(new Message.Pages(List.of(stretch)));
  }

  private static int largestFrame(TestLink link) {
    int largest = 0;
    for (Message message : link.sent) {
      var frame = new Encoder();
      MessageWriter.write(message, frame);
      largest = Math.max(largest, frame.size());
    }
    return largest;
  }
}
