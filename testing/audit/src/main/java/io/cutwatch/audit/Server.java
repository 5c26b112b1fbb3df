package io.cutwatch.audit;

import static java.util.Objects.requireNonNull;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A node or a shipper, through any number of deaths. */
final class Server {
  private static final AtomicInteger NEXT_GROUP = new AtomicInteger(Firewall.FIRST_GROUP);

  private final String name;
  private final Path directory;
  private final Path log;
  private final List<String> arguments;
  private final int group = NEXT_GROUP.getAndIncrement();
  private volatile @Nullable Process process;
  private @Nullable Path release;
  private String javaOptions = "";
  private List<String> wrapper = List.of();
  private long peakResidentKib;

  /** The name of a node is its address, and that of a shipper is its host's. */
  Server(String name, Path directory, List<String> arguments) {
    this.name = name;
    this.directory = directory;
    this.arguments = arguments;
    log = Path.of(directory + ".log");
  }

  String name() {
    return name;
  }

  Path directory() {
    return directory;
  }

  /** The group id that tells its packets from those of others. */
  int group() {
    return group;
  }

  /** Of a node: the first of its three ports. */
  int port() {
    return Integer.parseInt(name.substring(name.indexOf(':') + 1));
  }

  /** From its next start, it runs this unpacked release, or with null the build under test. */
  void use(@Nullable Path release) {
    this.release = release;
  }

  /** For its next starts. */
  void javaOptions(String options) {
    javaOptions = options;
  }

  /** For its next starts: a command that ends by executing its arguments. */
  void runUnder(List<String> command) {
    wrapper = command;
  }

  void start(String... more) throws IOException {
    ProcessBuilder builder = Launcher.command(arguments.toArray(String[]::new));
    builder.environment().merge("CUTWATCH_JAVA_OPTS", javaOptions, (a, b) -> a + " " + b);
    if (release != null) {
      builder.command().set(0, release.resolve("bin/cutwatch").toString());
    }
    List<String> command = new ArrayList<>(wrapper);
    if (Audit.ISOLATED) {
      command.addAll(List.of("setpriv", "--regid", Integer.toString(group), "--clear-groups"));
    }
    command.addAll(builder.command());
    command.addAll(List.of(more));
    builder.command(command).redirectErrorStream(true);
    process = builder.redirectOutput(Redirect.appendTo(log.toFile())).start();
  }

  boolean isAlive() {
    Process current = process;
    return current != null && current.isAlive();
  }

  /** Its standard output and error. */
  Path log() {
    return log;
  }

  /** Whether it has exited although nobody killed it. */
  boolean hasCrashed() {
    return process != null && !isAlive();
  }

  void signal(String signal) throws IOException, InterruptedException {
    Shell.signal(handle(), signal);
  }

  ProcessHandle handle() {
    return requireNonNull(process).toHandle();
  }

  /** Sends SIGTERM, and waits for the exit. */
  void terminate() throws Exception {
    peakResidentKib = peakResidentKib();
    requireNonNull(process).destroy();
    Time.await(name + " exits", () -> !isAlive());
    process = null;
  }

  /** Does not wait for the exit, so that several can die at once. {@link #kill} must follow. */
  void beginKill() {
    peakResidentKib = peakResidentKib();
    handle().destroyForcibly();
  }

  void kill() throws InterruptedException {
    Process current = process;
    if (current != null) {
      peakResidentKib = peakResidentKib();
      current.destroyForcibly().waitFor();
      process = null;
    }
  }

  long peakResidentKib() {
    Process current = process;
    if (current == null) {
      return peakResidentKib;
    }
    try {
      return Files.readAllLines(Path.of("/proc/" + current.pid() + "/status")).stream()
          .filter(line -> line.startsWith("VmHWM"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .reduce(peakResidentKib, Math::max);
    } catch (IOException exited) {
      return peakResidentKib;
    }
  }
}
