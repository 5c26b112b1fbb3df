package io.cutwatch.load.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.launch.Launcher;
import io.cutwatch.os.Directories;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ProcessBuilder.Redirect;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The process behind a {@link Workspace}. Each line that it reads is a process id, or the
 * URL-encoded arguments of a {@code cutwatch} command. When its input ends, which it does however
 * its parent dies, or when it is itself interrupted, it kills those processes, runs those commands,
 * and deletes the directory that is its argument.
 */
public final class Sweeper {
  private static final int KILL_SECONDS = 20;
  private static final int COMMAND_SECONDS = 60;

  private Sweeper() {}

  public static void main(String[] arguments) throws IOException {
    // A handle knows its process's start time, so it never hits another that reuses the id.
    Collection<ProcessHandle> processes = new ConcurrentLinkedQueue<>();
    Collection<List<String>> commands = new ConcurrentLinkedQueue<>();
    Path directory = Path.of(arguments[0]);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> sweep(processes, commands, directory)));
    BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = lines.readLine()) != null; ) {
      if (line.contains(" ")) {
        commands.add(
            Stream.of(line.split(" ", -1)).map(word -> URLDecoder.decode(word, UTF_8)).toList());
      } else {
        ProcessHandle.of(Long.parseLong(line)).ifPresent(processes::add);
      }
    }
  }

  private static void sweep(
      Collection<ProcessHandle> processes, Collection<List<String>> commands, Path directory) {
    kill(processes);
    List<ProcessHandle> last = start(commands);
    awaitExit(last, COMMAND_SECONDS + commands.size());
    kill(last);
    try {
      Directories.deleteTree(directory);
    } catch (IOException e) {
      System.err.println("cutwatch: could not delete " + directory + ": " + e);
    }
  }

  private static List<ProcessHandle> start(Collection<List<String>> commands) {
    List<ProcessHandle> started = new ArrayList<>();
    for (List<String> command : commands) {
      var process =
          Launcher.command(command.toArray(String[]::new)).redirectOutput(Redirect.DISCARD);
      try {
        started.add(process.redirectError(Redirect.INHERIT).start().toHandle());
      } catch (IOException e) {
        System.err.println("cutwatch: could not run " + command + ": " + e);
      }
    }
    return started;
  }

  private static void kill(Collection<ProcessHandle> processes) {
    awaitExit(processes.stream().filter(ProcessHandle::destroyForcibly).toList(), KILL_SECONDS);
  }

  private static void awaitExit(List<ProcessHandle> processes, int seconds) {
    CompletableFuture.allOf(
            processes.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, seconds, TimeUnit.SECONDS)
        .join();
  }
}
