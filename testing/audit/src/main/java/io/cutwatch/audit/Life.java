package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * One start of an {@link Application}.
 *
 * @param identity the name, with a suffix if it is a separate process that shares the name. Lives
 *     that inherit each other's clock have one identity
 */
record Life(String identity, String id, Host host, Path diary, Process process, int port) {
  static String nameOf(String identity) {
    return identity.replaceFirst("~.*", "");
  }

  void order(String order) throws IOException {
    process.getOutputStream().write((order + "\n").getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  /** Has it send a message that none of its peers receives, and returns the stamp. */
  String stamp() throws IOException {
    order("stamp");
    return process.inputReader(UTF_8).readLine();
  }

  /** Returns once it has set its flag {@link Watches#OWNS} for the key. */
  void own(String key, boolean value) throws IOException {
    order("own " + key + " " + value);
    requireNonNull(process.inputReader(UTF_8).readLine(), "it has exited");
  }

  /** Has it flip a bit of every stamp that it receives in the next stretch. */
  void garble(long micros) throws IOException {
    order("garble " + micros);
  }

  /** Stops it between two probe calls, so that the diary tells exactly what the probe was told. */
  void pause() throws Exception {
    while (true) {
      Shell.signal(process.toHandle(), "STOP");
      Path stat = Path.of("/proc/" + process.pid() + "/stat");
      Time.await(identity + " stops", () -> Files.readString(stat).contains(") T "));
      Time.pass(0.05);
      if (diaryEndsWithWholeLine()) {
        return;
      }
      resume();
    }
  }

  void resume() throws IOException, InterruptedException {
    Shell.signal(process.toHandle(), "CONT");
  }

  /** Ends its diary with the time of its death, since it was alive while it was paused. */
  void kill() throws Exception {
    pause();
    Files.writeString(diary, Time.micros() + " alive 0\n", StandardOpenOption.APPEND);
    process.destroyForcibly().waitFor();
  }

  private boolean diaryEndsWithWholeLine() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(diary.toFile(), "r")) {
      file.seek(Math.max(0, file.length() - 1));
      return file.length() == 0 || file.read() == '\n';
    }
  }
}
