package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.launch.Launcher;
import io.cutwatch.node.checking.HeapInquest;
import io.cutwatch.os.Daemons;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** How this process ends: with a command's status, on a signal, on a crash or with its parent. */
final class Lifetime {
  /** Set by the launcher script if it waits for this process, to translate the exit status. */
  private static final Long LAUNCHER_PID = Long.getLong("cutwatch.launcherPid");

  /** Tells the script that the status is the program's, and not that of a failing JVM. */
  private static final int STATUS_OFFSET = LAUNCHER_PID == null ? 0 : 100;

  /** Nobody waits for a server that another command has started, and there may be hundreds. */
  private static final long PARENT_POLL_NANOS = LAUNCHER_PID == null ? 2_000_000_000 : 500_000_000;

  /** Ready beforehand, since a full heap has no room to put a message together. */
  private static final byte[] OUT_OF_MEMORY =
      "cutwatch: out of memory; CUTWATCH_JAVA_OPTS=-Xmx... sets the heap's size\n".getBytes(UTF_8);

  private static final CompletableFuture<Integer> STATUS = new CompletableFuture<>();
  private static volatile boolean ownsProcess;
  private static volatile Runnable inquest = () -> {};

  private Lifetime() {}

  static void begin() {
    ownsProcess = true;
    HostNames.rememberOnlyBriefly();
    Thread.setDefaultUncaughtExceptionHandler(Lifetime::crash);
    Long parent = LAUNCHER_PID == null ? Long.getLong(Launcher.PARENT_PID) : LAUNCHER_PID;
    if (parent != null) {
      Daemons.start("parent-watcher", () -> exitWith(parent));
    }
  }

  static void end(int status) {
    STATUS.complete(status);
    System.exit(STATUS_OFFSET + status);
  }

  /**
   * Makes SIGINT, SIGTERM and SIGHUP ask the command to end, rather than cut it short. The process
   * then exits with whatever status the command returns.
   */
  static void onSignal(Runnable askToEnd) {
    if (ownsProcess) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> endGently(askToEnd), "cutwatch-signal"));
    }
  }

  /**
   * Whether SIGINT is ending this process. A shutdown hook is not told its signal, but the thread
   * that waits for the hooks is named after it.
   */
  static boolean isEndingOfCtrlC() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals("SIGINT handler"));
  }

  static void endIfTheHeapRunsOut() {
    if (ownsProcess) {
      HeapInquest.OF_THIS_JVM.prepare();
      inquest = HeapInquest.OF_THIS_JVM::hold;
      HeapWatch.start();
    }
  }

  static void sayWhyItStops(String cause) {
    Terminal.tell("stopping at " + Instant.now() + ": " + cause);
  }

  private static void endGently(Runnable askToEnd) {
    if (!STATUS.isDone()) {
      askToEnd.run();
      Runtime.getRuntime().halt(STATUS_OFFSET + STATUS.join());
    }
  }

  /** A thread has died, and whatever waits for it would wait for ever. */
  private static void crash(Thread thread, Throwable e) {
    try {
      if (e instanceof OutOfMemoryError) {
        inquest.run();
      }
      sayWhyItStops("the thread " + thread.getName() + " died");
      Main.failure(e);
    } catch (OutOfMemoryError full) {
      System.err.write(OUT_OF_MEMORY, 0, OUT_OF_MEMORY.length);
    } finally {
      Runtime.getRuntime().halt(STATUS_OFFSET + ExitStatus.FAILED);
    }
  }

  private static void exitWith(long parent) {
    do {
      LockSupport.parkNanos(PARENT_POLL_NANOS);
    } while (ProcessHandle.current().parent().map(now -> now.pid() == parent).orElse(true));
    sayWhyItStops("the process that started this one has ended");
    System.exit(STATUS_OFFSET + ExitStatus.FAILED);
  }
}
