package io.cutwatch.load.rig;

import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The service on all of its hosts. */
public final class Service {
  /** Time for the order to begin to reach each host, and each process there. */
  private static final long NOTICE_MICROS_PER_RECEIVER = 2_000;

  private static final long NOTICE_MICROS = 200_000;

  private final List<Host> available;
  private List<Host> hosts = List.of();

  Service(List<Host> available) {
    this.available = available;
  }

  /**
   * Starts and connects the processes. Returns how long before they begin they must be told to.
   *
   * @param run null to run without the library
   */
  public long launch(Workload workload, @Nullable String run, StampKind stamps, int perJvm)
      throws IOException {
    Layout layout = Layouts.of(workload);
    List<Integer> seats = Hosts.onEach(available, host -> Math.max(1, host.shippers().size()));
    List<Host.Share> shares =
        Seating.byHost(layout, seats).stream()
            .map(byShipper -> new Host.Share(workload, run, stamps, perJvm, byShipper))
            .toList();
    hosts = available.subList(0, shares.size());
    List<Integer> places = IntStream.range(0, hosts.size()).boxed().toList();
    List<Host.Launched> launched = Hosts.onEach(places, at -> hosts.get(at).launch(shares.get(at)));
    String[] addresses = new String[layout.processes()];
    for (int at : places) {
      List<Integer> processes = shares.get(at).processes();
      for (int seat = 0; seat < processes.size(); seat++) {
        addresses[processes.get(seat)] = launched.get(at).listening().get(seat);
      }
    }
    Hosts.onEach(
        places,
        at -> {
          Set<Integer> dialled = launched.get(at).dialled();
          hosts
              .get(at)
              .connect(dialled.stream().collect(Collectors.toMap(p -> p, p -> addresses[p])));
          return at;
        });
    int receivers =
        shares.get(0).processes().size() / (workload.transport() == Transport.MEMORY ? perJvm : 1);
    return NOTICE_MICROS + NOTICE_MICROS_PER_RECEIVER * (hosts.size() + receivers);
  }

  public void begin(long wallMicros) throws IOException {
    Hosts.tellEach(hosts, host -> host.begin(wallMicros));
  }

  /** Stops or wakes the OS process that holds this process. */
  public void setPaused(int process, boolean paused) throws IOException {
    Hosts.tellEach(hosts, host -> host.setPaused(process, paused));
  }

  /** The most by which any host's times may be off, after their conversion to this clock. */
  public long clockErrorMicros() {
    return hosts.stream().mapToLong(Host::clockErrorMicros).max().orElse(0);
  }

  public Progress sample() throws IOException {
    return Progress.sum(Hosts.onEach(hosts, Host::sample));
  }

  public Progress stop() throws IOException {
    return Progress.sum(Hosts.onEach(hosts, Host::stop));
  }
}
