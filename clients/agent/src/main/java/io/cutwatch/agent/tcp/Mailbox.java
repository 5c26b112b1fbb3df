package io.cutwatch.agent.tcp;

import io.cutwatch.agent.tcp.Inbox.Heard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A UDP socket for notices. It never waits for the network. A notice that cannot be sent or taken
 * is lost, and its reader records a doubt.
 */
final class Mailbox {
  private static final int WISHED_BUFFER_BYTES = 4 << 20;

  /** So that a flood cannot keep a thread of the program here. */
  private static final int MAX_AT_ONCE = 4096;

  private static final int HEAD_BYTES = 80;

  final InetSocketAddress address;
  private final long run;
  private final DatagramChannel channel;
  private final ReentrantLock lock = new ReentrantLock();
  private final ByteBuffer incoming = ByteBuffer.allocateDirect(Notice.MAX_BYTES);
  private final Inboxes inboxes = new Inboxes();

  Mailbox(long run, InetSocketAddress wanted) throws IOException {
    this.run = run;
    channel = DatagramChannel.open();
    try {
      channel.configureBlocking(false); // So an interrupt does not close it either.
      channel.setOption(StandardSocketOptions.SO_RCVBUF, WISHED_BUFFER_BYTES);
      address = (InetSocketAddress) channel.bind(wanted).getLocalAddress();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  void send(Notice notice, SocketAddress to) {
    if (HEAD_BYTES + notice.stamp().length > Notice.MAX_BYTES || !channel.isOpen()) {
      return;
    }
    ByteBuffer datagram = ByteBuffer.allocate(HEAD_BYTES + notice.stamp().length);
    notice.write(run, datagram);
    try {
      channel.send(datagram.flip(), to);
    } catch (IOException lost) {
      // Its reader will record a doubt.
    }
  }

  Inbox claim(Flow flow) {
    return withAllMail(() -> inboxes.claim(flow));
  }

  List<InetSocketAddress> greetersAt(InetAddress host) {
    return withAllMail(() -> inboxes.greetersAt(host));
  }

  Heard hearUpTo(Inbox inbox, long offset) {
    return withAllMail(() -> inboxes.hearUpTo(inbox, offset));
  }

  Heard hearEnd(Inbox inbox, boolean isReset) {
    return withAllMail(() -> inbox.hearEnd(isReset));
  }

  void close(Inbox inbox) {
    withAllMail(
        () -> {
          inboxes.close(inbox);
          return inbox;
        });
  }

  /** Empties the kernel's buffer, which holds only a few hundred notices. */
  void collect() {
    withAllMail(() -> this);
  }

  void close() {
    try {
      channel.close();
    } catch (IOException closedAnyway) {
      // The descriptor is free whatever the kernel says.
    }
  }

  private <T> T withAllMail(Supplier<T> work) {
    lock.lock();
    try {
      for (int taken = 0; taken < MAX_AT_ONCE; taken++) {
        InetSocketAddress agent = receive();
        if (agent == null) {
          break;
        }
        Notice notice = Notice.read(run, incoming.flip());
        if (notice != null) {
          inboxes.file(notice, agent);
        }
      }
      return work.get();
    } finally {
      lock.unlock();
    }
  }

  private @Nullable InetSocketAddress receive() {
    try {
      return channel.isOpen() ? (InetSocketAddress) channel.receive(incoming.clear()) : null;
    } catch (IOException closed) {
      return null;
    }
  }
}
