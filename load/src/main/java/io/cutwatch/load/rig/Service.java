package io.cutwatch.load.rig;

import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.probe.StampKind;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The service on all of its hosts. Processes are dealt out in turn, so each host has every job. */
public final class Service {
  /** Time for the order to begin to reach each process. */
  private static final long NOTICE_MICROS_PER_PROCESS = 2_000;

  private static final long NOTICE_MICROS = 200_000;

  private final List<Host> available;
  private List<Host> hosts = List.of();

  Service(List<Host> available) {
    this.available = available;
  }

  /**
   * Starts and connects the processes, and returns the wall time at which they begin to work.
   *
   * @param run null to run without the library
   */
  public long start(Workload workload, @Nullable String run, StampKind stamps, int perJvm)
      throws IOException {
    int processes = new Topology(workload.scale(), workload.shape()).processes();
    int used = Math.min(processes, available.size());
    hosts = available.subList(0, used);
    List<List<Address>> listening =
        Hosts.onEach(
            hosts,
            host -> {
              List<Integer> own =
                  IntStream.iterate(hosts.indexOf(host), p -> p < processes, p -> p + used)
                      .boxed()
                      .toList();
              return host.launch(new Host.Share(workload, run, stamps, perJvm, own));
            });
    List<Address> everyProcess =
        IntStream.range(0, processes).mapToObj(p -> listening.get(p % used).get(p / used)).toList();
    Hosts.tellEach(hosts, host -> host.connect(everyProcess));
    long beginMicros =
        Mark.nowMicros() + NOTICE_MICROS + NOTICE_MICROS_PER_PROCESS * processes / used;
    Hosts.tellEach(hosts, host -> host.begin(beginMicros));
    return beginMicros;
  }

  public Progress sample() throws IOException {
    return Progress.sum(Hosts.onEach(hosts, Host::sample));
  }

  public Progress stop() throws IOException {
    return Progress.sum(Hosts.onEach(hosts, Host::stop));
  }
}
