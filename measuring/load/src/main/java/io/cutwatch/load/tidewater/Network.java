package io.cutwatch.load.tidewater;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** One process's connections. It writes to a peer at most once a tick. */
final class Network implements Post, AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final int HELLO_TIMEOUT_MS = 60_000;
  private static final int SCRATCH_BYTES = 1 << 20;
  private static final int MAX_BACKLOG_BYTES = 8 << 20;

  /** Less than the whole, so that one paused peer does not stop what goes to the others. */
  private static final int MAX_LINK_BACKLOG_BYTES = MAX_BACKLOG_BYTES / 2;

  private static final int MAX_DEFERRED = 100_000;

  private record Deferred(int to, Kind kind, int subject) {}

  private final int self;
  private final Workload workload;
  private final Topology topology;
  private final Instruments instruments;
  private final Tally tally;
  private final SplittableRandom random;
  private final ServerSocketChannel listener = ServerSocketChannel.open();
  private final Selector selector = Selector.open();
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(SCRATCH_BYTES);
  private final int[] peers;
  private final Link[] byPeer;
  private final boolean[] consumedLate;
  private final List<Link> links = new ArrayList<>();
  private final ArrayDeque<Link> unflushed = new ArrayDeque<>();
  private final ArrayDeque<Deferred> deferred = new ArrayDeque<>();
  private boolean consumesLate;
  private boolean hushed;
  private long backlogBytes;

  Network(
      int self,
      Workload workload,
      Topology topology,
      Instruments instruments,
      Tally tally,
      SplittableRandom random)
      throws IOException {
    this.self = self;
    this.workload = workload;
    this.topology = topology;
    this.instruments = instruments;
    this.tally = tally;
    this.random = random;
    peers = topology.peers(self);
    byPeer = new Link[topology.processes()];
    consumedLate = new boolean[topology.processes()];
  }

  @Override
  public int[] peers() {
    return peers;
  }

  /** Returns the port. */
  int listen(InetAddress address) throws IOException {
    return listener.bind(new InetSocketAddress(address, 0), BACKLOG).socket().getLocalPort();
  }

  /** Dials the peers with lower numbers, waits for the others, and stops listening. */
  void connect(IntFunction<InetSocketAddress> addressOf) throws IOException {
    int awaited = 0;
    for (int peer : peers) {
      if (peer > self) {
        awaited++;
      } else {
        SocketChannel socket = SocketChannel.open(addressOf.apply(peer));
        socket.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, self));
        add(peer, socket);
      }
    }
    for (; awaited > 0; awaited--) {
      SocketChannel socket = listener.accept();
      socket.socket().setSoTimeout(HELLO_TIMEOUT_MS);
      int peer = new DataInputStream(socket.socket().getInputStream()).readInt();
      if (peer <= self
          || peer >= byPeer.length
          || byPeer[peer] != null
          || !topology.linked(self, peer)) {
        throw new IOException("a stranger connected from " + socket.getRemoteAddress());
      }
      add(peer, socket);
    }
    listener.close();
  }

  private void add(int peer, SocketChannel socket) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    Link link = new Link(peer, socket, instruments.stampsForOneConnection(), tally);
    socket.register(selector, SelectionKey.OP_READ, link);
    byPeer[peer] = link;
    links.add(link);
    consumedLate[peer] = self < peer && topology.lags(self, peer);
    consumesLate |= consumedLate[peer];
  }

  @Override
  public void send(int to, Kind kind, int subject) {
    Link link = byPeer[to];
    if (kind.bulk && isBackedUp(link)) {
      tally.add(Counter.SHED, 1);
    } else if (hushed) {
      deferred.add(new Deferred(to, kind, subject));
    } else {
      if (link.unsentBytes() == 0) {
        unflushed.add(link);
      }
      link.append(kind, subject, workload.payload().nextSize(random), instruments.maxStampBytes());
    }
  }

  private boolean isBackedUp(Link link) {
    return link.unsentBytes() > MAX_LINK_BACKLOG_BYTES
        || backlogBytes > MAX_BACKLOG_BYTES
        || deferred.size() > MAX_DEFERRED;
  }

  @Override
  public void hush() {
    hushed = true;
  }

  @Override
  public void speak() {
    hushed = false;
    while (!deferred.isEmpty()) {
      Deferred message = deferred.remove();
      send(message.to(), message.kind(), message.subject());
    }
  }

  void receive(long nowMicros, Link.Receiver receiver) throws IOException {
    selector.selectNow(
        key -> {
          Link link = (Link) key.attachment();
          boolean open =
              consumedLate[link.peer()]
                  ? link.receiveLater(scratch, nowMicros + workload.lagMillis() * 1000)
                  : link.receive(scratch, receiver);
          if (!open) {
            key.cancel();
          }
        });
    if (consumesLate) {
      links.forEach(link -> link.consume(nowMicros, scratch, receiver));
    }
  }

  void flush(long nowMicros) {
    backlogBytes = 0;
    for (int left = unflushed.size(); left > 0; left--) {
      Link link = unflushed.remove();
      link.flushIfDue(nowMicros);
      backlogBytes += link.unsentBytes();
      if (link.unsentBytes() > 0) {
        unflushed.add(link);
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    selector.close();
    for (Link link : links) {
      link.close();
    }
  }
}
