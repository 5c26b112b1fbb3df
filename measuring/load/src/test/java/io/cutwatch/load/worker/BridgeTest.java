package io.cutwatch.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BridgeTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int PEERS = 50;

  @Test
  void batchesOfAnySizeReachManyPeersWholeAndInOrderOnOneThreadForEachEnd() throws Exception {
    Bridge sender = new Bridge();
    Bridge receiver = new Bridge();
    List<BatchQueue> departures = new ArrayList<>();
    List<BatchQueue> arrivals = new ArrayList<>();
    for (int peer = 0; peer < PEERS; peer++) {
      arrivals.add(new BatchQueue());
      int port = receiver.listen(LOOPBACK, arrivals.get(peer));
      departures.add(sender.dial(new InetSocketAddress(LOOPBACK, port)));
    }
    receiver.dial(new InetSocketAddress(LOOPBACK, sender.listen(LOOPBACK, new BatchQueue())));
    int threadsBefore = Thread.activeCount();
    sender.start();
    receiver.start();

    Random random = new Random(1);
    for (int peer = 0; peer < PEERS; peer++) {
      List<byte[]> sent = new ArrayList<>();
      for (int bytes :
          new int[] {1, 4_092, 1 + random.nextInt(9_000), peer == 0 ? 9 << 20 : 7, 3}) {
        byte[] batch = new byte[bytes];
        random.nextBytes(batch);
        sent.add(batch);
        departures.get(peer).add(batch);
      }
      List<byte[]> got = new ArrayList<>();
      while (got.size() < sent.size()) {
        got.addAll(arrivals.get(peer).takeAll());
        Thread.sleep(1);
      }
      assertThat(got.toArray()).isEqualTo(sent.toArray());
    }
    assertThat(Thread.activeCount()).isLessThanOrEqualTo(threadsBefore + 2);
  }
}
