package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PacedListenersTest {
  private static final int CHANGES = 100_000;

  @Test
  @Timeout(30)
  void aBurstMakesFewCallsButNoChangeGoesUntoldAndNoDetectionWaits() throws InterruptedException {
    var version = new AtomicInteger();
    var calls = new AtomicInteger();
    var detections = new AtomicInteger();
    var lastSeen = new CountDownLatch(1);
    var clusterSeen = new CountDownLatch(1);
    try (var paced = new PacedListeners()) {
      paced.add(
          new LedgerListener() {
            @Override
            public void runChanged(String run) {
              calls.incrementAndGet();
              if (version.get() == CHANGES) {
                lastSeen.countDown();
              }
            }

            @Override
            public void detectionsAdded(String run) {
              detections.incrementAndGet();
            }

            @Override
            public void clusterChanged() {
              clusterSeen.countDown();
            }
          });
      while (version.get() < CHANGES) {
        version.incrementAndGet();
        paced.runChanged("r");
        paced.detectionsAdded("r");
      }
      paced.clusterChanged();
      assertThat(detections).hasValue(CHANGES);
      lastSeen.await();
      clusterSeen.await();
      assertThat(calls).hasValueLessThan(CHANGES / 10);
    }
  }
}
