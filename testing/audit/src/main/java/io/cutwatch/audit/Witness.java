package io.cutwatch.audit;

import static io.cutwatch.probe.spool.Host.bootMicros;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Notes when the disk or the audit itself stalls, by syncing one byte again and again on the disk
 * that the nodes use, and by timing the rests between. It also notes when the machine's clock is
 * set, which gives watches gaps. What it saw is printed beside a failure, and excuses none.
 */
final class Witness {
  private static final double REST_SECONDS = 0.05;
  private static final long STALL_MILLIS = 300;

  record Stall(String what, Instant from, long millis) {
    @Override
    public String toString() {
      return what + " of " + millis + " ms at " + from.truncatedTo(ChronoUnit.MILLIS);
    }
  }

  private final List<Stall> stalls = new CopyOnWriteArrayList<>();
  private long bootMicros = bootMicros();

  /** It watches until this process exits. */
  void start() {
    Thread thread = new Thread(this::watch, "witness");
    thread.setDaemon(true);
    thread.start();
  }

  List<Stall> stallsSince(Instant moment) {
    return stalls.stream().filter(stall -> stall.from().isAfter(moment)).toList();
  }

  private void watch() {
    try (FileChannel file =
        FileChannel.open(Files.createTempFile("cutwatch-witness-", ""), WRITE, DELETE_ON_CLOSE)) {
      while (true) {
        Instant from = Instant.now();
        file.write(ByteBuffer.allocate(1), 0);
        file.force(false);
        note("a sync", from);
        from = Instant.now();
        Time.pass(REST_SECONDS);
        note("a rest", from);
        noteJump();
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("the witness has stopped", e);
    }
  }

  private void noteJump() {
    long earlierMicros = bootMicros;
    bootMicros = bootMicros();
    long millis = (bootMicros - earlierMicros) / 1_000;
    if (millis != 0) {
      stalls.add(new Stall("a jump of the clock", Instant.now(), millis));
    }
  }

  private void note(String what, Instant from) {
    long millis = Duration.between(from, Instant.now()).toMillis();
    if (millis >= STALL_MILLIS) {
      stalls.add(new Stall(what, from, millis));
    }
  }
}
