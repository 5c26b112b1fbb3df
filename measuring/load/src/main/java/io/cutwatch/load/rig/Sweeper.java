package io.cutwatch.load.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.os.Directories;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The process behind a {@link Workspace}. It reads lines of a process id and how many seconds that
 * process may take to stop. When its input ends, which it does however its parent dies, or when it
 * is itself interrupted, it ends those processes and deletes the directory that is its argument.
 */
public final class Sweeper {
  private static final int KILL_SECONDS = 20;

  private Sweeper() {}

  public static void main(String[] arguments) throws IOException {
    // A handle knows its process's start time, so it never hits another that reuses the id.
    Map<ProcessHandle, Integer> graceSeconds = new ConcurrentHashMap<>();
    Path directory = Path.of(arguments[0]);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> sweep(graceSeconds, directory)));
    BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = lines.readLine()) != null; ) {
      String[] words = line.split(" ", -1);
      ProcessHandle.of(Long.parseLong(words[0]))
          .ifPresent(process -> graceSeconds.put(process, Integer.valueOf(words[1])));
    }
  }

  private static void sweep(Map<ProcessHandle, Integer> graceSeconds, Path directory) {
    graceSeconds.forEach(
        (process, seconds) -> {
          if (seconds > 0 && process.destroy()) {
            awaitExit(List.of(process), seconds);
          }
        });
    awaitExit(
        graceSeconds.keySet().stream().filter(ProcessHandle::destroyForcibly).toList(),
        KILL_SECONDS);
    try {
      Directories.deleteTree(directory);
    } catch (IOException e) {
      System.err.println("cutwatch: could not delete " + directory + ": " + e);
    }
  }

  private static void awaitExit(List<ProcessHandle> processes, int seconds) {
    CompletableFuture.allOf(
            processes.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, seconds, TimeUnit.SECONDS)
        .join();
  }
}
