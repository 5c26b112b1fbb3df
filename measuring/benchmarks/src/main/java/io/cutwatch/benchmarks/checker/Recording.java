package io.cutwatch.benchmarks.checker;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A simulated run on disk. Process {@code i} has history id {@code i + 1}.
 *
 * @param lengths each history's length at each shipment
 * @param expected the instances that must be detected, as "watch bindings intervals"
 */
record Recording(
    int processes,
    long messages,
    long changes,
    Map<String, String> watches,
    List<int[]> lengths,
    List<String> expected)
    implements Serializable {
  static final long SHIPMENT_MICROS = 10_000;

  static String name(int process) {
    return "p" + process;
  }

  static Path history(Path directory, int process) {
    return directory.resolve(name(process));
  }

  void write(Path directory) throws IOException {
    try (var out = new ObjectOutputStream(Files.newOutputStream(directory.resolve("recording")))) {
      out.writeObject(this);
    }
  }

  static Recording read(Path directory) throws IOException, ClassNotFoundException {
    try (var in = new ObjectInputStream(Files.newInputStream(directory.resolve("recording")))) {
      return (Recording) in.readObject();
    }
  }
}
