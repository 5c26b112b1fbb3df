package io.cutwatch.load.tidewater;

import java.util.Map;

/** The standard service as a {@link Layout}. */
public final class Tidewater implements Layout {
  private final Workload workload;
  private final Topology topology;

  public Tidewater(Workload workload) {
    this.workload = workload;
    topology = new Topology(workload.scale(), workload.shape());
  }

  @Override
  public int processes() {
    return topology.processes();
  }

  @Override
  public String name(int process) {
    return topology.name(process);
  }

  @Override
  public int regions() {
    return topology.regions();
  }

  @Override
  public int region(int process) {
    return topology.region(process);
  }

  @Override
  public Map<String, String> watches() {
    return Watches.of(workload);
  }

  @Override
  public Plants plants() {
    return new TidewaterPlants();
  }

  @Override
  public long lagMicros(int from, int to) {
    return to < from && topology.lags(from, to) ? workload.lagMillis() * 1000 : 0;
  }

  @Override
  public Program program(Endpoint endpoint) {
    int self = endpoint.self();
    return new Duties(
        new Seat(
            self,
            workload,
            topology,
            new Accounts(workload, topology, topology.region(self)),
            new MemoryPost(endpoint, topology.peers(self)),
            endpoint.instruments(),
            endpoint.tally(),
            endpoint.random(),
            endpoint::record));
  }

  private static final class MemoryPost implements Post {
    private final Endpoint endpoint;
    private final int[] peers;

    MemoryPost(Endpoint endpoint, int[] peers) {
      this.endpoint = endpoint;
      this.peers = peers;
    }

    @Override
    public int[] peers() {
      return peers;
    }

    @Override
    public void send(int to, Kind kind, int subject) {
      endpoint.send(to, Message.direct(kind, subject, endpoint.self(), to));
    }

    @Override
    public void hush() {
      endpoint.hush();
    }

    @Override
    public void speak() {
      endpoint.speak();
    }
  }
}
