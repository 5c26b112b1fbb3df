package io.cutwatch.load.rig;

import io.cutwatch.load.profile.MachineProfile;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Profiles all of a rig's machines at once. */
public final class Profiles {
  private final List<Host> hosts;

  /** Several hosts may be on one machine, so each node is left to the first that sees it. */
  Profiles(List<Host> hosts) throws IOException {
    this.hosts = hosts;
    Set<String> taken = new HashSet<>();
    Map<Host, List<String>> nodesByHost = new HashMap<>();
    for (Host host : hosts) {
      nodesByHost.put(host, host.usage().nodes().keySet().stream().filter(taken::add).toList());
    }
    Hosts.tellEach(hosts, host -> host.startProfile(nodesByHost.getOrDefault(host, List.of())));
  }

  /** They cover the time from the first mark to the last. */
  public void mark() throws IOException {
    Hosts.tellEach(hosts, Host::markProfile);
  }

  public List<MachineProfile> finish() throws IOException {
    return MachineProfile.joinedByMachine(Hosts.onEach(hosts, Host::finishProfile));
  }
}
