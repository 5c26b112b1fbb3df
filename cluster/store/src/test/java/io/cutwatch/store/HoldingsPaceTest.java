package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.SteppedStore.TestLink;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.PageBuilder;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How often a store tells a peer the lengths of histories that keep growing. */
class HoldingsPaceTest {
  private static final int SECOND = (int) (1_000 / Store.TICK_MILLIS);
  private static final StreamId STREAM = new StreamId(RUN, 0, 7);

  @TempDir Path directory;
  private final TestLink toFollower = new TestLink();
  private SteppedStore node;
  private Link.Handler shipper;
  private Link.Handler follower;
  private long pages;

  @BeforeEach
  void start() throws IOException {
    node = new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c");
    shipper = node.shipper(new TestLink());
    follower = node.store.accept(toFollower);
    follow();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void fewHistoriesAreToldOfTwiceASecond() {
    tellingsWhileGrowing(100, 6);

    assertThat(tellingsWhileGrowing(100, 8)).isEqualTo(16);
  }

  @Test
  void aThousandHistoriesAreToldOfEveryTwoSecondsUntilTheFollowerAsks() {
    tellingsWhileGrowing(1_000, 6);
    assertThat(tellingsWhileGrowing(1_000, 8)).isEqualTo(4);

    follow();

    assertThat(tellingsWhileGrowing(1_000, 4)).isEqualTo(8);
  }

  @Test
  void aStoreThatSkipsPagesAsksItsPeers() {
    tellingsWhileGrowing(1, 1);
    int before = node.linkTo("b").sent(Message.Follow.class).size();

    pages++;
    tellingsWhileGrowing(1, 1);

    assertThat(node.linkTo("b").sent(Message.Follow.class)).hasSize(before + 1);
  }

  @Test
  void aStoreThatHearsOfAStreamOnlyOnceItIsConfirmedAsksItsPeers() {
    int before = node.linkTo("b").sent(Message.Follow.class).size();

    node.fromPeer("b", new Message.Positions(List.of(new Message.Position(STREAM, 1, 1))));

    assertThat(node.linkTo("b").sent(Message.Follow.class)).hasSize(before + 1);
  }

  private void follow() {
    long placement = node.store.catalog.placement().fingerprint();
    follower.received(new Message.Follow("b", placement, List.of(), List.of(), List.of()));
  }

  private int tellingsWhileGrowing(int histories, int seconds) {
    toFollower.sent.clear();
    for (int tick = 0; tick < seconds * SECOND; tick++, pages++) {
      var page = new PageBuilder();
      for (int history = 0; history < histories; history++) {
        page.add(4L * history, pages, new byte[1], 0);
      }
      var stretch = new Stretch(STREAM, pages + 1, pages, List.of(page.build()));
      shipper.received(new Message.Pages(List.of(stretch)));
      node.ticks(1);
    }
    return toFollower.sent(Message.Holdings.class).size();
  }
}
