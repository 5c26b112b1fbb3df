package io.cutwatch.agent.notices;

import io.cutwatch.agent.notices.World.Host;
import io.cutwatch.agent.notices.World.Knowledge;
import io.cutwatch.agent.notices.World.Life;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Processes that talk over a model of TCP. Each signal carries all that its sender truly knew. */
final class Programs {
  private final World world;

  Programs(World world) {
    this.world = world;
  }

  final class Program {
    final int number;
    final InetSocketAddress address;
    final Knowledge truth = new Knowledge(world.size);
    final Knowledge recorded = new Knowledge(world.size);
    final List<Long> changeTimes = new ArrayList<>();
    final List<End> ends = new ArrayList<>();
    final ArrayDeque<End> backlog = new ArrayDeque<>();
    final boolean hasAgent;
    private final Host host;
    private final int noticesPerSecond;
    private @Nullable Life life;
    private Knowledge atListen = truth.copy();
    boolean isListening;

    /** It has no agent if the budget is 0. */
    Program(int number, Host host, int noticesPerSecond) {
      this.number = number;
      this.host = host;
      this.noticesPerSecond = noticesPerSecond;
      hasAgent = noticesPerSecond > 0;
      address = new InetSocketAddress(host.address, 1000 + number);
      life = hasAgent ? world.new Life(host, recorded, noticesPerSecond) : null;
    }

    void agent(Consumer<Network> call) {
      world.now++;
      if (life != null) {
        call.accept(life.network);
      }
    }

    void listen() {
      agent(network -> network.beforeListen(address));
      atListen = truth.copy();
      isListening = true;
    }

    void change() {
      agent(Network::beforeChange);
      recorded.changes[number] = ++truth.changes[number];
      changeTimes.add(++world.now);
      agent(Network::afterChange);
    }

    /** It keeps what it knew, as on a disk. */
    void restart() {
      // No connect returns so late, and no datagram comes so late, that a restart is over.
      Stream.concat(ends.stream(), backlog.stream())
          .filter(end -> !end.isClient && !end.peer.hasBegun && end.peer.atClose == null)
          .forEach(end -> end.peer.begin());
      world.deliverAll();
      world.now++;
      List.copyOf(ends).forEach(End::vanish);
      backlog.forEach(End::vanish);
      backlog.clear();
      isListening = false;
      if (life != null) {
        life.kill();
        life = world.new Life(host, recorded, noticesPerSecond);
      }
    }

    /** Null if it is refused. The server may accept before the client's call has returned. */
    @Nullable End dial(Program server, int port) {
      var client = new End(this, new InetSocketAddress(host.address, port));
      agent(network -> client.dial = network.beforeConnect(server.address));
      if (!server.isListening) {
        truth.add(server.truth);
        agent(network -> network.refused(client.dial));
        return null;
      }
      client.isClient = true;
      client.peer = new End(server, server.address);
      client.peer.peer = client;
      client.peer.opening = truth.copy();
      client.opening = server.atListen;
      server.backlog.add(client.peer);
      ends.add(client);
      return client;
    }

    End accept() {
      End end = backlog.remove();
      InetSocketAddress remote = end.peer.hasReset ? null : end.peer.address;
      agent(network -> end.connection = network.accepted(address, remote));
      truth.add(end.opening);
      end.hasBegun = true;
      end.isOpen = true;
      ends.add(end);
      return end;
    }
  }

  @SuppressWarnings("NullAway.Init")
  static final class End {
    final Program owner;
    final InetSocketAddress address;
    End peer;
    boolean isClient;
    boolean hasBegun;
    boolean isOpen;
    boolean hasReset;

    /** What the sender knew at each byte that waits to be read here. */
    final ArrayDeque<Knowledge> unread = new ArrayDeque<>();

    @Nullable Knowledge atShutdown;
    @Nullable Knowledge atClose;
    private Knowledge opening;
    private Network.Dial dial;
    private Connection connection;

    End(Program owner, InetSocketAddress address) {
      this.owner = owner;
      this.address = address;
    }

    void begin() {
      owner.agent(network -> connection = network.connecting(dial, address));
      hasBegun = true;
    }

    void finishConnect() {
      owner.agent(network -> connection.connected());
      owner.truth.add(opening);
      isOpen = true;
    }

    void write(int offered, int taken) {
      owner.agent(network -> connection.beforeWrite(offered));
      for (int i = 0; i < taken; i++) {
        peer.unread.add(owner.truth.copy());
      }
      owner.agent(network -> connection.wrote(taken));
    }

    void read(int count) {
      for (int i = 0; i < count; i++) {
        owner.truth.add(unread.remove());
      }
      owner.agent(network -> connection.read(count));
    }

    void peek() {
      owner.truth.add(unread.getLast());
      owner.agent(network -> connection.sawWaiting(unread.size()));
    }

    void readEnd(Knowledge atShutdownOfPeer) {
      owner.truth.add(atShutdownOfPeer);
      owner.agent(network -> connection.readEnd());
    }

    void fail(Knowledge atCloseOfPeer) {
      owner.truth.add(atCloseOfPeer);
      owner.agent(network -> connection.failed());
    }

    boolean hasNothingButAClose() {
      return unread.isEmpty() && peer.atShutdown == peer.atClose;
    }

    void shutDown() {
      owner.agent(network -> connection.beforeShutdown());
      atShutdown = owner.truth.copy();
    }

    void close(boolean resets) {
      owner.agent(network -> connection.beforeClose());
      hasReset = resets;
      vanish();
    }

    private void vanish() {
      atClose = owner.truth.copy();
      atShutdown = atShutdown == null ? atClose : atShutdown;
      owner.ends.remove(this);
    }
  }
}
