package io.cutwatch.example.microraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.Probe;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.executor.impl.DefaultRaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One member of the Raft group, as a process of its own. Its only uses of the probe are in {@link
 * #send}, {@link #receive} and {@link RoleFlags}. {@link Scenario} drives it over standard input.
 */
public final class Member implements Transport {
  private static final RaftConfig QUICK_ELECTIONS =
      RaftConfig.newBuilder()
          .setLeaderElectionTimeoutMillis(300)
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(2)
          .build();

  private final Probe probe;
  private final Network network;
  private final RoleFlags flags;
  private final RaftNodeExecutor raftThread = new DefaultRaftNodeExecutor();
  private final RaftNode node;

  private Member(Probe probe, Network network, Endpoint self, List<RaftEndpoint> group) {
    this.probe = probe;
    this.network = network;
    flags = new RoleFlags(probe, self);
    node =
        RaftNode.newBuilder()
            .setGroupId("example")
            .setLocalEndpoint(self)
            .setInitialGroupMembers(group)
            .setConfig(QUICK_ELECTIONS)
            .setExecutor(raftThread)
            .setTransport(this)
            .setStateMachine(new Counter())
            .setRaftNodeReportListener(report -> flags.update(report.getTerm()))
            .build();
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    // A new leader sends its first message before MicroRaft tells the listener. A flag must change
    // before any message that could reveal the change, so look here too.
    flags.update(node.getTerm());
    network.send((Endpoint) target, new Network.Packet(probe.stamp(), message));
  }

  private void receive(Network.Packet packet) {
    // Accepted in turn on Raft's thread. On this one, it would count as heard while still queued.
    raftThread.execute(() -> probe.accept(packet.stamp()));
    node.handle(packet.message());
  }

  @Override
  public boolean isReachable(RaftEndpoint member) {
    return network.reaches((Endpoint) member);
  }

  private String obey(String[] words) {
    return switch (words[0]) {
      case "add" ->
          node.replicate(1L)
              .orTimeout(500, TimeUnit.MILLISECONDS)
              .handle((sum, refusal) -> refusal == null ? sum.getResult().toString() : "refused")
              .join();
      case "leader" -> node.getTerm().getLeaderEndpoint() instanceof Endpoint e ? e.name() : "none";
      case "cut-off-from" -> {
        network.cutOffFrom(Set.copyOf(List.of(words).subList(1, words.length)));
        yield "done";
      }
      default -> throw new IllegalArgumentException("unknown order " + words[0]);
    };
  }

  /** Prints its endpoint, reads the group's, and then answers orders until its input ends. */
  public static void main(String[] arguments) throws IOException {
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Network network = new Network();
    Endpoint self = new Endpoint(arguments[0], network.port());
    System.out.println(self);
    List<RaftEndpoint> group =
        Stream.of(orders.readLine().split(" ")).<RaftEndpoint>map(Endpoint::parse).toList();

    Member member = new Member(Probe.open(self.name()), network, self, group);
    member.node.start().join();
    network.receive(member::receive);
    System.out.println("started");
    for (String order = orders.readLine(); order != null; order = orders.readLine()) {
      System.out.println(member.obey(order.split(" ")));
    }
    // The probe need not be closed: its history is whole however the process ends.
    System.exit(0);
  }
}
