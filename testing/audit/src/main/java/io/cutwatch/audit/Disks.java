package io.cutwatch.audit;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What can go wrong with a server's directory. */
final class Disks {
  static final String HISTORIES = "store/run-[^/]*/segment-[-0-9]+";

  /** The same, in a store of format 1. */
  static final String OLD_HISTORIES = "store/run-[^/]*/[0-9a-f]+";

  private static final int FLIPS_PER_FILE = 5;

  private Disks() {}

  /** Gives the server a disk of its own, which can be filled. */
  static void mountSmall(Stage stage, Server server) throws Exception {
    mount(stage, server, "-t", "tmpfs", "-o", "mode=700,size=" + size(stage, 192), "audit");
  }

  /** Gives the server a disk of its own, which can be frozen. */
  static void mountFreezable(Stage stage, Server server) throws Exception {
    String image = image(server);
    Shell.run("mkfs.ext4", "-q", image, size(stage, 512));
    mount(stage, server, "-o", "loop", image);
  }

  /** Returns the file that takes up all the room. */
  static Path fill(Server server) throws IOException {
    Path filler = server.directory().resolve("filler");
    try (OutputStream out = Files.newOutputStream(filler)) {
      while (Files.getFileStore(filler).getUsableSpace() > 0) {
        out.write(new byte[1 << 16]);
      }
    } catch (IOException full) {
      if (Files.getFileStore(filler).getUsableSpace() > 1 << 16) {
        throw full;
      }
    }
    return filler;
  }

  /** No write or sync returns for this long. */
  static void freeze(Server server, double seconds) throws Exception {
    Shell.run("fsfreeze", "--freeze", server.directory());
    try {
      Time.pass(seconds);
    } finally {
      Shell.run("fsfreeze", "--unfreeze", server.directory());
    }
  }

  /** For servers that have been killed, and whose disks are {@link #mountFreezable freezable}. */
  static void loseUnsynced(List<Server> servers) throws IOException, InterruptedException {
    for (Server server : servers) {
      Shell.run("xfs_io", "-x", "-c", "shutdown", server.directory());
    }
    for (Server server : servers) {
      // A mount namespace that was made meanwhile keeps the old image mounted, with its cache.
      String image = image(server);
      Shell.run("umount", "--lazy", server.directory());
      Shell.run("cp", image, image + ".copy");
      Shell.run("mv", image + ".copy", image);
      Shell.run("mount", "-o", "loop", image, server.directory());
    }
  }

  private static String image(Server server) {
    return server.directory() + ".image";
  }

  /** The files with content whose path below the server's directory matches the expression. */
  static List<Path> files(Server server, String regex) {
    Path root = server.directory();
    return below(root.toFile())
        .filter(file -> file.length() > 0)
        .map(File::toPath)
        .filter(file -> root.relativize(file).toString().matches(regex))
        .sorted()
        .toList();
  }

  /** Without their holes. */
  static long bytesTaken(List<Path> files) throws IOException, InterruptedException {
    long bytes = 0;
    for (Path file : files) {
      bytes += Long.parseLong(Shell.run("du", "--block-size=1", file).split("\t", -1)[0]);
    }
    return bytes;
  }

  /** Unlike {@link Files#walk}, this bears with a server that removes files meanwhile. */
  private static Stream<File> below(File file) {
    File[] children = file.listFiles();
    return children == null ? Stream.of(file) : Stream.of(children).flatMap(Disks::below);
  }

  /** Flips a few bits of each file, though none in the zeros that fill unused space. */
  static void corrupt(List<Path> files, Random random) throws IOException {
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      int[] used = IntStream.range(0, bytes.length).filter(i -> bytes[i] != 0).toArray();
      int flips = used.length == 0 ? 0 : FLIPS_PER_FILE + used.length / 2000;
      for (int i = 0; i < flips; i++) {
        bytes[used[random.nextInt(used.length)]] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Files.write(file, bytes);
    }
  }

  /** Flips a bit near the end of each file, where a segment has its directory. */
  static void corruptEnds(List<Path> files) throws IOException {
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length - 2 * Integer.BYTES] ^= 1;
      Files.write(file, bytes);
    }
  }

  /** The standard load adds about 5 MB a second to each disk. */
  private static String size(Stage stage, int mebibytes) {
    return (mebibytes + 12 * stage.shape.fullRateSeconds()) + "M";
  }

  private static void mount(Stage stage, Server server, String... what) throws Exception {
    Path point = Files.createDirectories(server.directory());
    Shell.run(
        Stream.of(List.of("mount"), List.of(what), List.of(point)).flatMap(List::stream).toArray());
    stage.afterwards(
        () -> {
          Shell.run("umount", "--lazy", point);
          return point;
        });
  }
}
