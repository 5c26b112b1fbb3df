package io.cutwatch.load.rig;

import io.cutwatch.load.tidewater.Worker;
import io.cutwatch.probe.Probe;
import java.io.File;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts this module's helper programs in JVMs so lean that a machine can hold hundreds. */
final class Jvm {
  private static final int SWEEPER_HEAP_MEBIBYTES = 256;

  private Jvm() {}

  /** Only the service and the probe are on a worker's class path. */
  static ProcessBuilder worker(int heapMebibytes, List<String> arguments) {
    String classPath = locationOf(Worker.class) + File.pathSeparator + locationOf(Probe.class);
    return command(Worker.class, classPath, heapMebibytes, arguments);
  }

  static ProcessBuilder sweeper(Path directory) {
    String classPath = System.getProperty("java.class.path");
    return command(Sweeper.class, classPath, SWEEPER_HEAP_MEBIBYTES, List.of(directory.toString()));
  }

  private static ProcessBuilder command(
      Class<?> main, String classPath, int heapMebibytes, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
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
            "-XX:Tier3CompileThreshold=500",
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

  private static String locationOf(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }
}
