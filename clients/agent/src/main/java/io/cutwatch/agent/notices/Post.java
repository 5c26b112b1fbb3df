package io.cutwatch.agent.notices;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Carries datagrams, and may lose any. It never waits, and once closed it carries none. */
public interface Post {
  InetSocketAddress address();

  void send(ByteBuffer datagram, InetSocketAddress to);

  /** It takes no lock, since every read of the program asks. */
  boolean hasMail();

  /** Returns the sender, or null if nothing has come. */
  @Nullable InetSocketAddress receive(ByteBuffer into);

  void close();
}
