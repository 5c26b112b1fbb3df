package io.cutwatch.agent.notices;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** One direction of a TCP connection: the sender's address and port, then the receiver's. */
record Flow(ByteBuffer ends) {
  private static final int ADDRESS_BYTES = 16;
  private static final int END_BYTES = ADDRESS_BYTES + Short.BYTES;
  static final int BYTES = 2 * END_BYTES;

  static Flow of(InetSocketAddress from, InetSocketAddress to) {
    return new Flow(
        ByteBuffer.allocate(BYTES)
            .put(0, from.getAddress().getAddress())
            .putShort(ADDRESS_BYTES, (short) from.getPort())
            .put(END_BYTES, to.getAddress().getAddress())
            .putShort(END_BYTES + ADDRESS_BYTES, (short) to.getPort()));
  }

  static Flow read(ByteBuffer datagram) {
    byte[] ends = new byte[BYTES];
    datagram.get(ends);
    return new Flow(ByteBuffer.wrap(ends));
  }

  ByteBuffer write(ByteBuffer datagram) {
    return datagram.put(ends.duplicate());
  }
}
