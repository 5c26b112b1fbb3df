package io.cutwatch.load.worker;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Carries batches to the loops of other JVMs over TCP, each as a length and then its bytes. One
 * thread serves all peers.
 */
final class Bridge {
  private static final int BACKLOG = 4096;
  private static final int FIRST_BUFFER_BYTES = 4 << 10;
  private static final long PAUSE_NANOS = 1_000_000;

  private final Selector selector = Selector.open();
  private final List<Departures> departures = new ArrayList<>();

  Bridge() throws IOException {}

  /** Returns the port. It listens for as long as the JVM lives. */
  int listen(InetAddress address, BatchQueue arrivals) throws IOException {
    ServerSocketChannel listener =
        ServerSocketChannel.open().bind(new InetSocketAddress(address, 0), BACKLOG);
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, arrivals);
    return listener.socket().getLocalPort();
  }

  BatchQueue dial(InetSocketAddress address) throws IOException {
    Departures added = new Departures(address);
    departures.add(added);
    return added.queue;
  }

  /** Call it after all of the above. */
  void start() {
    if (!departures.isEmpty()) {
      Threads.startOne(this, Bridge::carry);
    }
  }

  private void carry() throws IOException {
    while (true) {
      departures.forEach(Departures::write);
      selector.selectNow();
      for (SelectionKey key : selector.selectedKeys()) {
        if (key.channel() instanceof ServerSocketChannel listener) {
          accept(listener, (BatchQueue) key.attachment());
        } else if (!((Arrivals) key.attachment()).read()) {
          key.channel().close();
        }
      }
      selector.selectedKeys().clear();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  private void accept(ServerSocketChannel listener, BatchQueue queue) throws IOException {
    for (SocketChannel peer; (peer = listener.accept()) != null; ) {
      peer.configureBlocking(false)
          .register(selector, SelectionKey.OP_READ, new Arrivals(peer, queue));
    }
  }

  private static final class Arrivals {
    private final SocketChannel channel;
    private final BatchQueue queue;
    private ByteBuffer unread = Frames.wrap(new byte[FIRST_BUFFER_BYTES]);

    Arrivals(SocketChannel channel, BatchQueue queue) {
      this.channel = channel;
      this.queue = queue;
    }

    /** Returns false once the peer has stopped, which the soak learns from that peer's host. */
    boolean read() {
      try {
        for (boolean filled = true; filled && !queue.isBackedUp(); ) {
          if (channel.read(unread) < 0) {
            return false;
          }
          filled = !unread.hasRemaining();
          takeWholeBatches();
          unread = Frames.withRoom(unread, 1);
        }
        return true;
      } catch (IOException peerHasStopped) {
        return false;
      }
    }

    private void takeWholeBatches() {
      unread.flip();
      while (unread.remaining() >= Integer.BYTES
          && unread.remaining() - Integer.BYTES >= unread.getInt(unread.position())) {
        byte[] batch = new byte[unread.getInt()];
        unread.get(batch);
        queue.add(batch);
      }
      unread.compact();
    }
  }

  private static final class Departures {
    private final SocketChannel channel;
    private final BatchQueue queue = new BatchQueue();
    private ByteBuffer unwritten = Frames.wrap(new byte[0]);
    private boolean peerHasStopped;

    Departures(InetSocketAddress address) throws IOException {
      channel = SocketChannel.open(address);
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }

    /** Takes more only once all is written, so that a slow peer backs the queue up. */
    void write() {
      if (!unwritten.hasRemaining()) {
        unwritten.clear();
        for (byte[] batch : queue.takeAll()) {
          unwritten = Frames.withRoom(unwritten, Integer.BYTES + batch.length);
          unwritten.putInt(batch.length).put(batch);
        }
        unwritten.flip();
      }
      try {
        if (unwritten.hasRemaining() && !peerHasStopped) {
          channel.write(unwritten);
        }
      } catch (IOException e) {
        peerHasStopped = true;
      }
    }
  }
}
