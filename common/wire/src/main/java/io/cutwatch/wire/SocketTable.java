package io.cutwatch.wire;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Linux's list of TCP sockets. Reading it takes some milliseconds, however few there are. */
final class SocketTable {
  /** The owner of a socket that its process has closed. The table would call it root's. */
  static final long NOBODY = -1;

  /** Java's own sockets are in the first. */
  private static final List<Path> FILES =
      List.of(Path.of("/proc/self/net/tcp6"), Path.of("/proc/self/net/tcp"));

  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final int LOCAL = 1;
  private static final int REMOTE = 2;
  private static final int USER = 7;
  private static final int INODE = 9;

  /** One end of a connection. */
  record End(SocketAddress local, SocketAddress remote) {}

  private SocketTable() {}

  /**
   * The user who owns each socket. It reads no further once it has the wanted ones. A socket can be
   * missed while others come and go.
   */
  static Map<End, Long> owners(Set<End> wanted) throws IOException {
    Map<End, Long> owners = new HashMap<>();
    for (Path file : FILES) {
      if (!owners.keySet().containsAll(wanted)) {
        read(file, owners);
      }
    }
    return owners;
  }

  private static void read(Path file, Map<End, Long> owners) throws IOException {
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      lines.readLine(); // The headings.
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] row = SPACES.split(line.strip(), INODE + 2);
        owners.put(
            new End(address(row[LOCAL]), address(row[REMOTE])),
            row[INODE].equals("0") ? NOBODY : Long.parseLong(row[USER]));
      }
    } catch (NoSuchFileException absent) {
      // The system has no IPv6, or is not Linux.
    }
  }

  /** The host is printed in words of 32 bits, each in the machine's own byte order. */
  private static SocketAddress address(String text) throws IOException {
    int colon = text.indexOf(':');
    ByteBuffer host = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int from = 0; from < colon; from += 2 * Integer.BYTES) {
      host.putInt(HexFormat.fromHexDigits(text, from, from + 2 * Integer.BYTES));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(host.array()),
        HexFormat.fromHexDigits(text, colon + 1, text.length()));
  }

  /** The user who owns this process's sockets. */
  static long ownUser() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("Uid:")) {
        return Long.parseLong(line.substring(line.lastIndexOf('\t') + 1));
      }
    }
    throw new IOException("/proc/self/status names no user");
  }
}
