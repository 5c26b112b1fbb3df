package io.cutwatch.load.rig;

import io.cutwatch.launch.Launcher;
import io.cutwatch.load.worker.Probes;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** A {@link LocalHost}'s shippers, each a process with a spool. They end with the workspace. */
final class LocalShippers {
  private final Workspace workspace;
  private final String firstName = "load-" + UUID.randomUUID().toString().substring(0, 8);
  private final Map<String, ProcessMeter> meters = new LinkedHashMap<>();

  LocalShippers(Workspace workspace) {
    this.workspace = workspace;
  }

  synchronized void start(int count, ClusterAccess cluster, boolean clusterLasts)
      throws IOException {
    for (int shipper = 0; shipper < count; shipper++) {
      String name = shipper == 0 ? firstName : firstName + "-" + shipper;
      List<String> options = new ArrayList<>(List.of("--host", name));
      options.addAll(List.of("--spool", Probes.spoolOf(shipper, firstSpool()).toString()));
      options.addAll(cluster.toArguments());
      if (clusterLasts) {
        // Otherwise later runs would wait for it.
        workspace.runAtTheEnd(words("retire", options));
      }
      ProcessBuilder command =
          Launcher.command(words("ship", options)).redirectOutput(Redirect.DISCARD);
      ProcessMeter meter = new ProcessMeter();
      meter.follow(workspace.start(command, name + ".log").toHandle());
      meters.put(name, meter);
    }
  }

  private static String[] words(String command, List<String> options) {
    return Stream.concat(Stream.of(command), options.stream()).toArray(String[]::new);
  }

  Path firstSpool() {
    return workspace.resolve(firstName + ".spool");
  }

  /** Throws, with its own words, if one has stopped. */
  synchronized List<String> names() throws IOException {
    for (Map.Entry<String, ProcessMeter> shipper : meters.entrySet()) {
      if (!shipper.getValue().following()) {
        throw new IOException(
            "the shipper has stopped: " + workspace.tailOf(shipper.getKey() + ".log"));
      }
    }
    return List.copyOf(meters.keySet());
  }

  synchronized List<Long> pids() {
    return meters.values().stream().map(ProcessMeter::pid).toList();
  }

  synchronized Map<String, Usage.Part> usage() throws IOException {
    Map<String, Usage.Part> parts = new LinkedHashMap<>();
    names();
    meters.forEach((name, meter) -> parts.put(name, meter.read(Map.of())));
    return parts;
  }
}
