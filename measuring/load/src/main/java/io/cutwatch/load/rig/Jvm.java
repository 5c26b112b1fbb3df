package io.cutwatch.load.rig;

import io.cutwatch.launch.Launcher;
import io.cutwatch.load.worker.Worker;
import java.io.File;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts this module's helper programs in JVMs so lean that a machine can hold hundreds. */
final class Jvm {
  private static final int SWEEPER_HEAP_MEBIBYTES = 256;

  private Jvm() {}

  /** For a few processes on sockets. */
  static ProcessBuilder worker(int heapMebibytes, List<String> arguments) {
    return command(Worker.class, workerClassPath(), lean(heapMebibytes), arguments);
  }

  /**
   * For a host's whole share in memory: one JVM, which can afford the optimising compiler. Its heap
   * is touched in advance, since growing it stalled a large service for its first ten seconds.
   */
  static ProcessBuilder memoryWorker(int processes, List<String> arguments) {
    int youngMebibytes = 64 + processes / 5;
    int oldMebibytes = 128 + processes * 3 / 5;
    List<String> flags =
        List.of(
            "-XX:MaxRAMPercentage=50",
            "-Xms" + (youngMebibytes + oldMebibytes) + "m",
            "-Xmn" + youngMebibytes + "m",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=4");
    return command(Worker.class, workerClassPath(), flags, arguments);
  }

  static ProcessBuilder sweeper(Path directory) {
    String classPath = System.getProperty("java.class.path");
    List<String> flags = new ArrayList<>(lean(SWEEPER_HEAP_MEBIBYTES));
    flags.add("-D" + Launcher.SCRIPT + "=" + System.getProperty(Launcher.SCRIPT, ""));
    return command(Sweeper.class, classPath, flags, List.of(directory.toString()));
  }

  /** Only the service and the probe. */
  private static String workerClassPath() {
    return locationOf(Worker.class) + File.pathSeparator + Product.probeClassPath();
  }

  private static List<String> lean(int heapMebibytes) {
    return List.of(
        "-Xms16m",
        "-Xmx" + heapMebibytes + "m",
        "-XX:MaxNewSize=4m",
        "-XX:+UseSerialGC",
        // The optimising compiler would keep the machine busy for minutes, 600 times over.
        "-XX:TieredStopAtLevel=1",
        "-XX:CICompilerCount=1",
        // Code that runs once a tick must be compiled before the warm-up is over.
        "-XX:Tier0InvokeNotifyFreqLog=4",
        "-XX:Tier3InvocationThreshold=30",
        "-XX:Tier3MinInvocationThreshold=20",
        "-XX:Tier3CompileThreshold=500");
  }

  private static ProcessBuilder command(
      Class<?> main, String classPath, List<String> flags, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    command.addAll(
        List.of(
            "-XX:-UsePerfData",
            "-XX:+UseTransparentHugePages",
            "-XX:+ExitOnOutOfMemoryError",
            // Standard output is for answers alone.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-Xlog:all=warning:stderr",
            "-cp",
            classPath,
            main.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  static String locationOf(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }
}
