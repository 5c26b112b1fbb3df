package io.cutwatch.benchmarks;

import io.cutwatch.api.RunStart;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.server.rocksdb.DiskTable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * What the library takes from a saturated service: requests and responses over a loopback socket.
 * One thread plays both ends, so it never waits, and the service does no work of its own that could
 * hide the cost. Short turns without and with the library alternate, so that noise falls on both.
 */
public final class ClosedLoop {
  private static final int PAYLOAD_BYTES = 200;

  /** One change for twelve messages, as in the standard load. */
  private static final int REQUESTS_FOR_A_CHANGE = 6;

  private static final int[] REQUESTS_IN_WRITE = {1, 8};
  private static final long TURN_NANOS = 10_000_000;
  private static final int WARM_UP_PAIRS = 150;
  private static final int PAIRS = 400;

  private final ByteBuffer bytes = ByteBuffer.allocateDirect(1 << 12);
  private final byte[] payload = new byte[PAYLOAD_BYTES];
  private final Probe client;
  private final Probe server;
  private final Flag busy;
  private final SocketChannel clientEnd;
  private final SocketChannel serverEnd;
  private long requests;

  private ClosedLoop(Probe client, Probe server, SocketChannel clientEnd, SocketChannel serverEnd)
      throws IOException {
    this.client = client;
    this.server = server;
    this.busy = server.flag("busy");
    this.clientEnd = clientEnd.setOption(StandardSocketOptions.TCP_NODELAY, true);
    this.serverEnd = serverEnd.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  public static void main(String[] arguments) throws IOException {
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT)) {
      measure("no shipper", spool);
    }
    Path directory = Files.createTempDirectory("cutwatch-benchmark");
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT);
        EmbeddedNode node =
            EmbeddedNode.shipping(
                directory, spool.root(), ScratchSpool.RUN, DiskTable::spillingLedger)) {
      node.startRun(ScratchSpool.RUN, RunStart.watching(List.of()));
      measure("a shipper and a node", spool);
      if (node.histories(ScratchSpool.RUN).isEmpty()) {
        throw new IllegalStateException("nothing was shipped");
      }
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private static void measure(String setting, ScratchSpool spool) throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ServerSocketChannel listener = ServerSocketChannel.open().bind(anyPort);
        SocketChannel clientEnd = SocketChannel.open(listener.getLocalAddress());
        SocketChannel serverEnd = listener.accept()) {
      ClosedLoop loop =
          new ClosedLoop(spool.open("client"), spool.open("server"), clientEnd, serverEnd);
      for (int batch : REQUESTS_IN_WRITE) {
        loop.compare(setting, batch);
      }
    }
  }

  private void compare(String setting, int batch) throws IOException {
    double[] percentsLost = new double[PAIRS];
    double sumWithout = 0;
    double sumWith = 0;
    for (int pair = -WARM_UP_PAIRS; pair < PAIRS; pair++) {
      double without = requestsPerSecond(batch, false);
      double with = requestsPerSecond(batch, true);
      if (pair >= 0) {
        percentsLost[pair] = 100 * (1 - with / without);
        sumWithout += without;
        sumWith += with;
      }
    }
    Arrays.sort(percentsLost);
    System.out.printf(
        Locale.ROOT,
        "%s, %d in a write: %,.0f requests/s without, %,.0f with;"
            + " lost in a pair of turns: median %.1f%%, quartiles %.1f%% and %.1f%%%n",
        setting,
        batch,
        sumWithout / PAIRS,
        sumWith / PAIRS,
        percentsLost[PAIRS / 2],
        percentsLost[PAIRS / 4],
        percentsLost[3 * PAIRS / 4]);
  }

  private double requestsPerSecond(int batch, boolean probed) throws IOException {
    long before = requests;
    long start = System.nanoTime();
    long elapsed;
    do {
      send(clientEnd, client, batch, probed);
      receive(serverEnd, server, batch, probed);
      for (int request = 0; request < batch; request++) {
        if (++requests % REQUESTS_FOR_A_CHANGE == 0 && probed) {
          busy.set(requests / REQUESTS_FOR_A_CHANGE % 2 == 0);
        }
      }
      send(serverEnd, server, batch, probed);
      receive(clientEnd, client, batch, probed);
      elapsed = System.nanoTime() - start;
    } while (elapsed < TURN_NANOS);
    return (requests - before) * 1e9 / elapsed;
  }

  private void send(SocketChannel socket, Probe probe, int batch, boolean probed)
      throws IOException {
    bytes.clear();
    for (int message = 0; message < batch; message++) {
      bytes.put(payload);
      if (probed) {
        probe.stamp(bytes);
      }
    }
    socket.write(bytes.flip());
  }

  private void receive(SocketChannel socket, Probe probe, int batch, boolean probed)
      throws IOException {
    int frameBytes = PAYLOAD_BYTES + (probed ? NewsStamps.STAMP_BYTES : 0);
    bytes.clear().limit(batch * frameBytes);
    while (bytes.hasRemaining()) {
      if (socket.read(bytes) < 0) {
        throw new EOFException();
      }
    }
    bytes.flip();
    for (int message = 1; message <= batch; message++) {
      bytes.limit(message * frameBytes).get(payload);
      if (probed) {
        probe.accept(bytes);
      }
    }
  }
}
