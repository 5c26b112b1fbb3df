package io.cutwatch.agent.tcp;

import io.cutwatch.agent.notices.Post;
import io.cutwatch.agent.weaving.Console;
import java.io.FileDescriptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.jspecify.annotations.Nullable;

/** A UDP socket. A datagram that cannot be sent or taken is lost, and its reader has a doubt. */
final class UdpPost implements Post {
  private static final int WISHED_BUFFER_BYTES = 4 << 20;

  private InetSocketAddress address;
  private @Nullable FileDescriptor descriptor;
  private volatile @Nullable DatagramChannel channel;

  UdpPost(InetSocketAddress wanted) {
    address = wanted;
    try {
      DatagramChannel opened = DatagramChannel.open();
      channel = opened;
      opened.configureBlocking(false); // So an interrupt does not close it either.
      opened.setOption(StandardSocketOptions.SO_RCVBUF, WISHED_BUFFER_BYTES);
      address = (InetSocketAddress) opened.bind(wanted).getLocalAddress();
      descriptor = Descriptors.ofJdk(opened);
    } catch (IOException e) {
      close();
      Console.warn("UDP " + wanted + " is not free, so no stamp comes from another host: " + e);
    }
  }

  @Override
  public InetSocketAddress address() {
    return address;
  }

  @Override
  public void send(ByteBuffer datagram, InetSocketAddress to) {
    DatagramChannel open = channel;
    try {
      if (open != null) {
        open.send(datagram, to);
      }
    } catch (IOException lost) {
      // Its reader will record a doubt.
    }
  }

  @Override
  public boolean hasMail() {
    return channel != null && descriptor != null && Descriptors.isReadable(descriptor);
  }

  @Override
  public @Nullable InetSocketAddress receive(ByteBuffer into) {
    DatagramChannel open = channel;
    try {
      return open == null ? null : (InetSocketAddress) open.receive(into);
    } catch (IOException closed) {
      return null;
    }
  }

  @Override
  public void close() {
    DatagramChannel open = channel;
    channel = null;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException closedAnyway) {
      // The descriptor is free whatever the kernel says.
    }
  }
}
