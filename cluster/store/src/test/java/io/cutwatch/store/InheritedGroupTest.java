package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static io.cutwatch.store.SteppedStore.leaver;
import static io.cutwatch.store.SteppedStore.member;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store gets a group of an absent node, and a peer offers all of it. Time is stepped. */
class InheritedGroupTest {
  private static final long LENGTH = 48 << 20;
  private static final ClusterView.Member ABSENT =
      new ClusterView.Member("e", new Address("e", 1), false, true, "");

  private SteppedStore node;
  private long history;
  private int answered;

  @BeforeEach
  void inherit(@TempDir Path directory) throws IOException {
    node = new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c", "d", "e");
    node.beginEpoch(1, member("a"), member("b"), member("c"), member("d"), ABSENT);
    int group = node.store.catalog.inheritedGroups().stream().max(Integer::compare).orElseThrow();
    history = (long) group << 42;
    node.fromPeer(
        "b", new Message.Holdings(RUN, group, List.of(new Message.Holding(history, 0, LENGTH, 0))));
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void itIsFetchedAtAPace() {
    assertThat(lengthAfterTicks(8)).isBetween(16L << 20, 24L << 20);
    assertThat(lengthAfterTicks(10)).isEqualTo(LENGTH);
  }

  @Test
  void itLeavesTheLastOfTheDiskToNewBytesUnlessALeaveWaits() {
    node.disk.freeBytes = 2 << 20;
    assertThat(lengthAfterTicks(30)).isBetween(6L << 20, 12L << 20);
    assertThat(node.store.status().missingCopies()).isOne();

    node.beginEpoch(2, member("a"), member("b"), member("c"), leaver("d"), ABSENT);

    assertThat(lengthAfterTicks(1)).isEqualTo(LENGTH);
  }

  private long lengthAfterTicks(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      node.ticks(1);
      while (answered < node.linkTo("b").sent(Message.FetchBytes.class).size()) {
        Message.FetchBytes fetch = node.linkTo("b").sent(Message.FetchBytes.class).get(answered++);
        Message.Range range = fetch.ranges().get(0);
        node.fromPeer(
            "b",
            new Message.Bytes(
                fetch.id(), SteppedStore.page(history, range.offset(), range.length(), 0)));
        node.work();
      }
    }
    return node.lengths(RUN).getOrDefault(history, 0L);
  }
}
