package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;

/**
 * Writes a line for each probe call: {@code MICROS WHAT... NANOS_TAKEN}. The last field is written
 * after the call, so a diary that ends with a whole line leaves nothing in doubt.
 */
final class DiaryWriter {
  private final String life;
  private final OutputStream file;
  private long lines;

  DiaryWriter(String life, String file) throws IOException {
    this.life = life;
    this.file = new FileOutputStream(file);
  }

  String nextLine() {
    return life + ":" + lines;
  }

  /** The change gets a note that names its line, so that a reported interval can be traced. */
  void change(String what, Consumer<String> change) throws IOException {
    String note = nextLine();
    call(what, () -> change.accept(note));
  }

  void call(String what, Runnable call) throws IOException {
    lines++;
    file.write((Time.micros() + " " + what).getBytes(UTF_8));
    long start = System.nanoTime();
    call.run();
    long taken = System.nanoTime() - start;
    file.write((" " + taken + "\n").getBytes(UTF_8));
  }
}
