package io.cutwatch.audit;

import io.cutwatch.probe.ProbeBuilder;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A machine of the application: a spool directory, its shipper, and a boot. */
final class Host {
  private static final String OWN_CLASS_PATH = System.getProperty("java.class.path");

  private final Server shipper;
  private final Map<String, String> environment = new HashMap<>();
  private List<String> boot = List.of();
  private String classPath = OWN_CLASS_PATH;

  Host(Server shipper, String run, String stamps) {
    this.shipper = shipper;
    environment.put(ProbeBuilder.RUN_VARIABLE, run);
    environment.put(ProbeBuilder.SPOOL_VARIABLE, shipper.directory().toString());
    environment.put(ProbeBuilder.STAMPS_VARIABLE, stamps);
  }

  Server shipper() {
    return shipper;
  }

  void startShipper() throws IOException {
    shipper.start();
  }

  /** As {@link Server#use}, for the shipper and for the probes of new processes. */
  void use(@Nullable Path release) {
    shipper.use(release);
    classPath = (release == null ? "" : release + "/lib/*:") + OWN_CLASS_PATH;
  }

  void limitSpools(String size) {
    environment.put(ProbeBuilder.SPOOL_LIMIT_VARIABLE, size);
  }

  /** Whatever starts here from now on reads another boot id, and another time since the boot. */
  void reboot() throws IOException {
    Path id = Files.writeString(Path.of(shipper.directory() + ".boot"), UUID.randomUUID() + "\n");
    String script = "mount --bind \"$0\" /proc/sys/kernel/random/boot_id && exec \"$@\"";
    boot =
        List.of(
            "unshare",
            "--mount",
            "--time",
            "--monotonic",
            "3600",
            "sh",
            "-c",
            script,
            id.toString());
    shipper.runUnder(boot);
  }

  Process run(Class<?> main, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-XX:-UsePerfData", "-cp", classPath));
    command.add(main.getName());
    command.addAll(arguments);
    return run(command);
  }

  Process run(List<String> command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(boot));
    builder.command().addAll(command);
    builder.environment().putAll(environment);
    Path log = Path.of(shipper.directory() + ".application.log");
    return builder.redirectError(Redirect.appendTo(log.toFile())).start();
  }
}
