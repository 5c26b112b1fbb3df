package io.cutwatch.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.DetectionExtent;
import io.cutwatch.node.waiting.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestMemoryTest {
  private static final long MIB = 1 << 20;

  @Test
  void viewersHaveOnlyAPartOfThePoolAndGiveItAllBack() {
    var memory = new RequestMemory(80 * MIB, Duration.ZERO);
    RequestMemory viewers = memory.partForViewers();
    RequestMemory.Grant held = viewers.grant(30 * MIB);
    assertThatThrownBy(() -> viewers.grant(30 * MIB)).isInstanceOf(UnavailableException.class);
    RequestMemory.Grant main = memory.grant(30 * MIB);
    assertThatThrownBy(() -> viewers.grant(2 * MIB)).isInstanceOf(UnavailableException.class);

    held.close();
    main.close();
    viewers.grant(11 * MIB);
    viewers.grant(11 * MIB);
    memory.grant(38 * MIB);
  }

  @Test
  void largeRequestsAreRefusedWhileSmallOnesAndStreamsStillFit() {
    var memory = new RequestMemory(100 * MIB, Duration.ZERO);
    RequestMemory.Grant first = memory.grant(50 * MIB);
    memory.grant(25 * MIB);
    assertThatThrownBy(() -> memory.grant(2 * MIB))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContainingAll("needs 2048 KiB", "76800 of the 102400 KiB");
    memory.grant(MIB);
    memory.grantToStream(24 * MIB);
    assertThatThrownBy(() -> memory.grantToStream(1)).isInstanceOf(UnavailableException.class);
    memory.grant(0); // Such as deleting a run.

    first.shrinkTo(10 * MIB);
    memory.grant(15 * MIB);
    assertThatThrownBy(() -> memory.grant(2 * MIB)).isInstanceOf(UnavailableException.class);
  }

  @Test
  void aRequestOfAnySizeIsServedOnceThereIsRoom() {
    var memory = new RequestMemory(100 * MIB, Duration.ofMinutes(1));
    RequestMemory.Grant first = memory.grant(1000 * MIB);
    var second = CompletableFuture.runAsync(() -> memory.grant(1000 * MIB).close());
    assertThat(second).isNotDone();
    first.close();
    second.join();
  }

  @Test
  void aPageIsCountedByWhatTheRunHas() {
    assertThat(RequestMemory.ofPage(new DetectionExtent(0, 0), 0, 10_000)).isZero();
    assertThat(RequestMemory.ofPage(new DetectionExtent(1_000_000, 200), 0, 100)).isLessThan(MIB);
    assertThat(RequestMemory.ofPage(new DetectionExtent(30, 2 << 20), 0, 100))
        .isBetween(24 * MIB, 32 * MIB);
  }
}
