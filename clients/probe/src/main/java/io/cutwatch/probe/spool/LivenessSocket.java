package io.cutwatch.probe.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * A Unix socket that shows other containers that its process lives. It carries no data: the kernel
 * refuses a connection only once the process has closed it or died.
 */
final class LivenessSocket implements AutoCloseable {
  private static final int MAX_ADDRESS_BYTES = 100;

  private interface AddressUser {
    void use(UnixDomainSocketAddress address) throws IOException;
  }

  private final ServerSocketChannel listener;

  private LivenessSocket(ServerSocketChannel listener) {
    this.listener = listener;
  }

  static LivenessSocket listen(Path file) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      withAddress(file, address -> listener.bind(address, 1));
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
      return new LivenessSocket(listener);
    } catch (IOException e) {
      listener.close();
      Files.deleteIfExists(file);
      throw e;
    }
  }

  static boolean isListening(Path file) throws IOException {
    try (SocketChannel caller = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      caller.configureBlocking(false);
      try {
        withAddress(file, caller::connect);
        return true;
      } catch (ConnectException refused) {
        return false;
      } catch (SocketException backlogFull) {
        return Files.exists(file);
      }
    }
  }

  /** Turns away whoever has called, and returns whether anyone had. It never waits. */
  boolean wasCalled() throws IOException {
    listener.configureBlocking(false);
    try (SocketChannel caller = listener.accept()) {
      return caller != null;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  /** A socket's address is short, so a deep directory is reached through a temporary link. */
  private static void withAddress(Path file, AddressUser user) throws IOException {
    if (file.toString().getBytes(UTF_8).length <= MAX_ADDRESS_BYTES) {
      user.use(UnixDomainSocketAddress.of(file));
      return;
    }
    Path link = linkTo(file.resolveSibling("."));
    try {
      user.use(UnixDomainSocketAddress.of(link.resolve(file.getFileName())));
    } finally {
      Files.delete(link);
    }
  }

  private static Path linkTo(Path directory) throws IOException {
    String name = "cutwatch-" + Long.toHexString(Host.randomLong());
    try {
      return Files.createSymbolicLink(Path.of("/tmp", name), directory);
    } catch (IOException readOnlyContainer) {
      return Files.createSymbolicLink(Path.of("/dev/shm", name), directory);
    }
  }
}
