package io.cutwatch.wire;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import io.cutwatch.wire.SocketTable.End;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Linux who owns one TCP socket, at a cost that others do not add to. See sock_diag(7). */
final class SocketQuery {
  private static final Logger LOG = LoggerFactory.getLogger(SocketQuery.class);

  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final byte AF_INET = 2;
  private static final byte AF_INET6 = 10;
  private static final byte IPPROTO_TCP = 6;
  private static final byte TCP_LISTEN = 10;
  private static final int ALL_STATES = -1;
  private static final int LOOPBACK_INTERFACE = 1;
  private static final long NO_COOKIE = -1;
  private static final int HOST_BYTES = 16;
  private static final int HEADER_BYTES = 16;
  private static final int REQUEST_BYTES = HEADER_BYTES + 56;
  private static final int REPLY_BYTES = HEADER_BYTES + 72;

  // Offsets in a reply.
  private static final int TYPE = 4;
  private static final int STATE = HEADER_BYTES + 1;
  private static final int USER = HEADER_BYTES + 64;
  private static final int INODE = HEADER_BYTES + 68;

  private SocketQuery() {}

  /** It is {@link SocketTable#NOBODY} for a closed socket, and empty if the system cannot say. */
  static OptionalLong ownerOf(End end) {
    if (!"Linux".equals(System.getProperty("os.name"))
        || !(end.local() instanceof InetSocketAddress near)
        || !(end.remote() instanceof InetSocketAddress far)) {
      return OptionalLong.empty();
    }
    try {
      OptionalLong owner = ask(near, far);
      // A kernel that lacks tcp_diag also says "no such socket", but of the other end too.
      return owner.isEmpty() && ask(far, near).isPresent()
          ? OptionalLong.of(SocketTable.NOBODY)
          : owner;
    } catch (IOException | LinkageError e) {
      LOG.debug("Cannot ask for one socket: {}", e.toString());
      return OptionalLong.empty();
    }
  }

  private static OptionalLong ask(InetSocketAddress from, InetSocketAddress to) throws IOException {
    ByteBuffer reply =
        ByteBuffer.wrap(Netlink.exchange(request(from, to))).order(ByteOrder.nativeOrder());
    if (reply.getShort(TYPE) != SOCK_DIAG_BY_FAMILY) {
      return OptionalLong.empty();
    }
    // With no such connection, Linux answers with whatever listens on its port.
    boolean closed = reply.get(STATE) == TCP_LISTEN || reply.getInt(INODE) == 0;
    return OptionalLong.of(
        closed ? SocketTable.NOBODY : Integer.toUnsignedLong(reply.getInt(USER)));
  }

  /** An nlmsghdr and an inet_diag_req_v2. */
  private static byte[] request(InetSocketAddress from, InetSocketAddress to) {
    byte[] request = new byte[REQUEST_BYTES];
    ByteBuffer out = ByteBuffer.wrap(request).order(ByteOrder.nativeOrder());
    out.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST);
    out.position(HEADER_BYTES).put(from.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6);
    out.put(IPPROTO_TCP).putShort((short) 0).putInt(ALL_STATES);
    out.order(ByteOrder.BIG_ENDIAN).putShort((short) from.getPort()).putShort((short) to.getPort());
    out.put(Arrays.copyOf(from.getAddress().getAddress(), HOST_BYTES));
    out.put(Arrays.copyOf(to.getAddress().getAddress(), HOST_BYTES));
    out.order(ByteOrder.nativeOrder()).putInt(LOOPBACK_INTERFACE).putLong(NO_COOKIE);
    return request;
  }

  /** A class of its own, which fails to load where JNA or its native library is absent. */
  private static final class Netlink {
    private static final int AF_NETLINK = 16;
    private static final int SOCK_RAW = 3;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final int MSG_DONTWAIT = 0x40;
    private static final Libc LIBC = Native.load(Libc.class);

    interface Libc extends Library {
      int socket(int domain, int type, int protocol) throws LastErrorException;

      NativeLong send(int socket, byte[] bytes, NativeLong length, int flags)
          throws LastErrorException;

      NativeLong recv(int socket, byte[] bytes, NativeLong length, int flags)
          throws LastErrorException;

      int close(int socket);
    }

    /** The kernel has replied by the time that the request is sent. */
    static byte[] exchange(byte[] request) throws IOException {
      try {
        int socket = LIBC.socket(AF_NETLINK, SOCK_RAW, NETLINK_SOCK_DIAG);
        try {
          byte[] reply = new byte[REPLY_BYTES];
          LIBC.send(socket, request, new NativeLong(request.length), 0);
          LIBC.recv(socket, reply, new NativeLong(reply.length), MSG_DONTWAIT);
          return reply;
        } finally {
          LIBC.close(socket);
        }
      } catch (LastErrorException e) {
        throw new IOException(e);
      }
    }
  }
}
