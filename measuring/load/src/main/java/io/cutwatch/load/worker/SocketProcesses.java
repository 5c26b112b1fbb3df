package io.cutwatch.load.worker;

import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Member;
import io.cutwatch.load.tidewater.Tally;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/** Processes that each have a thread and sockets of their own. */
final class SocketProcesses implements Processes {
  private final List<Member> members = new ArrayList<>();
  private Threads running = Threads.none();

  SocketProcesses(Workload workload, List<Integer> own, Probes probes, Queue<Mark> marks)
      throws IOException {
    Topology topology = new Topology(workload.scale(), workload.shape());
    for (int process : own) {
      Probe probe = probes.open(process, topology.name(process));
      members.add(new Member(process, workload, topology, probe, marks));
    }
  }

  @Override
  public List<Integer> listen(InetAddress address) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (Member member : members) {
      ports.add(member.listen(address));
    }
    return ports;
  }

  @Override
  public void connect(Map<Integer, InetSocketAddress> addresses) throws InterruptedException {
    Threads.start(
            members, member -> member.connect(peer -> Objects.requireNonNull(addresses.get(peer))))
        .join();
  }

  @Override
  public void begin(long beginNanos) {
    running = Threads.start(members, member -> member.run(beginNanos));
  }

  @Override
  public List<Tally> tallies() {
    return members.stream().map(Member::tally).toList();
  }

  @Override
  public void stop() throws InterruptedException {
    members.forEach(Member::stop);
    running.join();
  }
}
