package io.cutwatch.agent.notices;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Hosts, datagrams and probes for agents to run in. A probe's knowledge is a plain vector. */
final class World {
  final Random random;
  final int size;
  long now = 1;
  double loss;
  boolean delays;
  int datagrams;
  int boardPuts;
  int doubts;

  /** The changes that a sender has recorded a doubt about. */
  final int[] doubtedBySenders;

  /** The latest doubt that such a sender had heard of. */
  long sendersDoubtedAt;

  private final List<Knowledge> stamps = new ArrayList<>();
  private final List<Runnable> inFlight = new ArrayList<>();
  private final Map<InetSocketAddress, FakePost> posts = new HashMap<>();
  private int nextUdpPort = 40_000;

  /** How many changes of each process it has heard of, and the time of the last doubt. */
  static final class Knowledge {
    final int[] changes;
    long doubtedAt;

    Knowledge(int size) {
      changes = new int[size];
    }

    Knowledge add(Knowledge other) {
      for (int i = 0; i < changes.length; i++) {
        changes[i] = Math.max(changes[i], other.changes[i]);
      }
      doubtedAt = Math.max(doubtedAt, other.doubtedAt);
      return this;
    }

    Knowledge copy() {
      return new Knowledge(changes.length).add(this);
    }
  }

  World(long seed, int size) {
    random = new Random(seed);
    this.size = size;
    doubtedBySenders = new int[size];
  }

  void deliverOne() {
    if (!inFlight.isEmpty()) {
      inFlight.remove(random.nextInt(inFlight.size())).run();
    }
  }

  void deliverAll() {
    while (!inFlight.isEmpty()) {
      deliverOne();
    }
  }

  final class Host implements StampBoard {
    final InetAddress address;
    private final ByteBuffer memory;
    private final int boardRoom;
    private final Map<Long, byte[]> board = new LinkedHashMap<>();

    Host(int number, int slots, int boardRoom) {
      try {
        address = InetAddress.getByAddress(new byte[] {10, 0, 0, (byte) number});
      } catch (UnknownHostException e) {
        throw new AssertionError(e);
      }
      memory = ByteBuffer.allocateDirect(slots * 2 * SharedEnd.BYTES);
      this.boardRoom = boardRoom;
    }

    @Override
    public void put(long id, byte[] stamp) {
      boardPuts++;
      board.put(id, stamp);
      if (board.size() > boardRoom) {
        board.remove(board.keySet().iterator().next());
      }
    }

    @Override
    public byte @Nullable [] get(long id) {
      return board.get(id);
    }

    @Override
    public ByteBuffer agentsMemory() {
      return memory;
    }
  }

  /** One life of a process. */
  final class Life implements Network.Surroundings {
    final Network network;
    private final Host host;
    private final Knowledge recorded;
    private final List<Post> opened = new ArrayList<>();
    private boolean doubtsAtRestart;

    Life(Host host, Knowledge recorded, int noticesPerSecond) {
      this.host = host;
      this.recorded = recorded;
      Object probe =
          Proxy.newProxyInstance(
              Probe.class.getClassLoader(),
              new Class<?>[] {Probe.class},
              (self, method, arguments) -> call(method.getName(), arguments));
      network = new Network((Probe) probe, noticesPerSecond, this);
    }

    private @Nullable Object call(String method, Object[] arguments) {
      switch (method) {
        case "runId" -> {
          return 7L;
        }
        case "board" -> {
          return host;
        }
        case "stamp" -> {
          stamps.add(recorded.copy());
          return ByteBuffer.allocate(Integer.BYTES).putInt(stamps.size() - 1).array();
        }
        case "accept" -> recorded.add(stamps.get(ByteBuffer.wrap((byte[]) arguments[0]).getInt()));
        case "acceptLost" -> {
          doubts++;
          recorded.doubtedAt = now;
        }
        case "sendLost" -> {
          for (int i = 0; i < size; i++) {
            doubtedBySenders[i] = Math.max(doubtedBySenders[i], recorded.changes[i]);
          }
          sendersDoubtedAt = Math.max(sendersDoubtedAt, recorded.doubtedAt);
        }
        case "doubtAtRestart" -> doubtsAtRestart = true;
        default -> throw new AssertionError(method);
      }
      return null;
    }

    void kill() {
      opened.forEach(Post::close);
      recorded.doubtedAt = doubtsAtRestart ? now : recorded.doubtedAt;
    }

    @Override
    public long getAsLong() {
      return now;
    }

    @Override
    public Post openPost(InetSocketAddress wanted) {
      int port = wanted.getPort() == 0 ? nextUdpPort++ : wanted.getPort();
      var post = new FakePost(new InetSocketAddress(host.address, port));
      posts.put(post.address, post);
      opened.add(post);
      return post;
    }

    @Override
    public long networkId() {
      return 1;
    }

    @Override
    public void warn(String text) {}
  }

  private final class FakePost implements Post {
    private final InetSocketAddress address;
    private final ArrayDeque<Map.Entry<InetSocketAddress, ByteBuffer>> mail = new ArrayDeque<>();

    FakePost(InetSocketAddress address) {
      this.address = address;
    }

    @Override
    public InetSocketAddress address() {
      return address;
    }

    @Override
    public void send(ByteBuffer datagram, InetSocketAddress to) {
      datagrams++;
      Runnable arrival =
          () -> {
            if (posts.containsKey(to)) {
              posts.get(to).mail.add(Map.entry(address, datagram.duplicate()));
            }
          };
      if (random.nextDouble() < loss) {
        return;
      }
      if (!delays || random.nextInt(3) > 0) {
        arrival.run();
      }
      if (delays && random.nextInt(3) == 0) {
        inFlight.add(arrival);
      }
    }

    @Override
    public boolean hasMail() {
      return !mail.isEmpty();
    }

    @Override
    public InetSocketAddress receive(ByteBuffer into) {
      into.put(mail.element().getValue());
      return mail.remove().getKey();
    }

    @Override
    public void close() {
      posts.remove(address);
    }
  }
}
