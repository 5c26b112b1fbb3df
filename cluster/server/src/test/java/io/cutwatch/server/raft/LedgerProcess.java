package io.cutwatch.server.raft;

import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.wire.Address;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.Stream;

/** One ledger in a process of its own, which ends with its parent. */
final class LedgerProcess {
  private LedgerProcess() {}

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    loadClasses();
    RaftLedger.start(
        new RaftLedgerConfig(
            Address.parse(args[0]),
            Path.of(args[1]),
            Boolean.parseBoolean(args[2]),
            Address.parseList(args[3]),
            null));
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  /** A release has its classes in jars, which stay open when a test takes away all file handles. */
  private static void loadClasses() throws IOException, ClassNotFoundException {
    ClassLoader loader = ClassLoader.getSystemClassLoader();
    Collections.list(loader.getResources("opens-every-jar")).clear();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path directory = Path.of(entry);
      if (directory.endsWith("classes") && Files.isDirectory(directory)) {
        try (Stream<Path> files = Files.walk(directory)) {
          for (Path file : files.toList()) {
            String name = directory.relativize(file).toString();
            if (name.matches("[^-]*\\.class")) {
              loader.loadClass(name.replace(".class", "").replace('/', '.'));
            }
          }
        }
      }
    }
  }
}
