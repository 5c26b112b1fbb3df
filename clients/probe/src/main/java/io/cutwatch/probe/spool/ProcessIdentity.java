package io.cutwatch.probe.spool;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A process as one mount of /proc shows it. Each container has its own mount, and its own pids.
 * Files are read as streams, since a caller's interrupt would fail a channel.
 *
 * @param view the mount's device number
 * @param started in clock ticks since the boot, which tells the users of one pid apart
 * @param hasLastingLocks its locks belong to an open file, which it has also mapped
 */
record ProcessIdentity(String view, String pid, String started, boolean hasLastingLocks) {
  private static final Path PROC = Path.of("/proc");

  // Fields of /proc/PID/stat, counted from the one after the command's name.
  private static final int STATE = 0;
  private static final int FLAGS = 6;
  private static final int THREADS = 17;
  private static final int STARTED = 19;
  private static final int PENDING_SIGNALS = 28;

  /** The kernel's PF_EXITING and PF_SIGNALED. */
  private static final long EXITING = 0x404;

  private static final long KILL_SIGNAL = 0x100;

  /** In a process's status: that signal has been sent to it as a whole. */
  private static final Pattern KILLED = Pattern.compile("\nShdPnd:\\s*\\w*[13579bdf]\\w\\w\n");

  /** Null on a system without /proc. */
  static @Nullable ProcessIdentity current() throws IOException {
    Path self = PROC.resolve("self");
    if (!Files.exists(self)) {
      return null;
    }
    String pid = Files.readSymbolicLink(self).toString();
    return new ProcessIdentity(currentView(), pid, status(pid)[STARTED], false);
  }

  /** Null if the file is missing or names no process. */
  static @Nullable ProcessIdentity readFrom(Path file) throws IOException {
    if (file.toFile().length() == 0) {
      return null;
    }
    String line = read(file);
    String[] words = line.strip().split(" ", -1);
    return line.matches("[0-9]+( [0-9]+){2,3}\n")
        ? new ProcessIdentity(words[0], words[1], words[2], words.length > 3)
        : null;
  }

  static void erase(Path file) throws IOException {
    if (file.toFile().length() > 0) {
      new FileOutputStream(file.toFile()).close();
    }
  }

  void writeTo(Path file) throws IOException {
    PrivateFiles.create(file);
    try (OutputStream out = new FileOutputStream(file.toFile())) {
      out.write(String.join(" ", view, pid, started).concat("\n").getBytes(ISO_8859_1));
    }
  }

  /** Whether this process's /proc is the one in which the pid has its meaning. */
  boolean isVisible() throws IOException {
    return Files.exists(PROC) && view.equals(currentView());
  }

  /** Whether a visible process is running or paused. */
  boolean isAlive() throws IOException {
    try {
      String[] status = status(pid);
      boolean exited = "ZX".contains(status[STATE]) && Integer.parseInt(status[THREADS]) <= 1;
      return status[STARTED].equals(started) && !exited;
    } catch (IOException unreadable) {
      throwUnlessGone(pid, unreadable);
      return false;
    }
  }

  /** Whether a visible process lives, and is neither killed nor exiting. */
  boolean mayRunAgain() throws IOException {
    String[] threads = PROC.resolve(pid).resolve("task").toFile().list();
    if (threads == null || !isAlive() || wasKilled()) {
      return false;
    }
    for (String thread : threads) {
      if (mayRun(pid + "/task/" + thread)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a visible process has memory, and this file is not in it, as after an exec. */
  boolean hasUnmapped(Path file) throws IOException {
    String mappings = read(PROC.resolve(pid).resolve("maps"));
    return !mappings.isEmpty() && !mappings.contains(String.valueOf(file.getFileName()));
  }

  File programLink() {
    return PROC.resolve(pid).resolve("exe").toFile();
  }

  private boolean wasKilled() throws IOException {
    try {
      return KILLED.matcher(read(PROC.resolve(pid).resolve("status"))).find();
    } catch (IOException unreadable) {
      throwUnlessGone(pid, unreadable);
      return true;
    }
  }

  private static boolean mayRun(String thread) throws IOException {
    try {
      String[] status = status(thread);
      return (Long.parseLong(status[FLAGS]) & EXITING) == 0
          && (Long.parseLong(status[PENDING_SIGNALS]) & KILL_SIGNAL) == 0;
    } catch (IOException unreadable) {
      throwUnlessGone(thread, unreadable);
      return false;
    }
  }

  private static void throwUnlessGone(String task, IOException unreadable) throws IOException {
    if (Files.exists(PROC.resolve(task))) {
      throw unreadable;
    }
  }

  private static String currentView() throws IOException {
    return Files.getAttribute(PROC, "unix:dev").toString();
  }

  private static String[] status(String pid) throws IOException {
    String line = read(PROC.resolve(pid).resolve("stat"));
    return line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
  }

  private static String read(Path file) throws IOException {
    try (InputStream in = new FileInputStream(file.toFile())) {
      return new String(in.readAllBytes(), ISO_8859_1);
    }
  }
}
