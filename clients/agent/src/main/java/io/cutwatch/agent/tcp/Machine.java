package io.cutwatch.agent.tcp;

import io.cutwatch.agent.notices.Network;
import io.cutwatch.agent.notices.Post;
import io.cutwatch.agent.weaving.Console;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** The real surroundings of a {@link Network}. */
final class Machine implements Network.Surroundings {
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path NAMESPACES = Path.of("/proc/self/ns");

  @Override
  public long getAsLong() {
    return System.nanoTime();
  }

  @Override
  public Post openPost(InetSocketAddress address) {
    return new UdpPost(address);
  }

  @Override
  public long networkId() {
    try {
      return (long) (Files.readString(BOOT_ID) + namespace("time")).hashCode() << Integer.SIZE
          ^ namespace("net").hashCode();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + e.getMessage(), e);
    }
  }

  private static String namespace(String kind) throws IOException {
    Path link = NAMESPACES.resolve(kind);
    return Files.isSymbolicLink(link) ? Files.readSymbolicLink(link).toString() : "";
  }

  @Override
  public void warn(String text) {
    Console.warn(text);
  }
}
