package io.cutwatch.agent.tcp;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Finds a socket's connection by its descriptor, and makes one at the socket's first use. */
final class SocketTable {
  private final BitSet ports;
  private final Connection.Shared shared;
  private final Mailboxes mailboxes;
  private volatile Slot[] byDescriptor = new Slot[1024];

  /** What is known of the socket that last had a descriptor. */
  static final class Slot {
    final Object socket;

    /** Null unless the program has connected it to a named port. */
    @Nullable InetSocketAddress server;

    /** Null with a named port, if the connection can have no notices. */
    @Nullable Connection connection;

    private volatile Use use = Use.UNKNOWN;
    volatile boolean isClosed;

    Slot(Object socket) {
      this.socket = socket;
    }

    boolean isOf(Object some) {
      return some == socket || (connection != null && some == connection.stream.socket);
    }
  }

  private enum Use {
    UNKNOWN,
    NAMED,
    IGNORED
  }

  SocketTable(BitSet ports, Connection.Shared shared, Mailboxes mailboxes) {
    this.ports = ports;
    this.shared = shared;
    this.mailboxes = mailboxes;
  }

  void beforeConnect(Object socket, SocketAddress remote) throws Throwable {
    Slot slot = slotOf(socket);
    if (slot == null) {
      return;
    }
    if (remote instanceof InetSocketAddress server && ports.get(server.getPort())) {
      slot.server = server;
      slot.use = Use.UNKNOWN;
      Mailbox mailbox = mailboxes.forConnecting();
      if (mailbox != null) {
        mailbox.send(Notice.GREETING, server);
      }
    } else {
      slot.use = Use.IGNORED;
    }
  }

  /** Null unless the socket has a connection already. It changes nothing. */
  @Nullable Connection known(Object socket) {
    int number = Descriptors.number(socket);
    Slot[] slots = byDescriptor;
    Slot slot = number >= 0 && number < slots.length ? slots[number] : null;
    return slot != null && slot.isOf(socket) ? slot.connection : null;
  }

  @Nullable Connection connectionOf(Object socket) throws Throwable {
    Slot slot = named(socket, /* introduce= */ false);
    return slot == null ? null : slot.connection;
  }

  /** Null unless the socket is on a named port. */
  @Nullable Slot named(Object socket, boolean introduce) throws Throwable {
    Slot slot = slotOf(socket);
    if (slot != null && slot.use == Use.UNKNOWN) {
      identify(slot, introduce);
    }
    return slot != null && slot.use == Use.NAMED ? slot : null;
  }

  private void identify(Slot slot, boolean introduce) throws Throwable {
    synchronized (slot) {
      if (slot.use != Use.UNKNOWN) {
        return;
      }
      InetSocketAddress local = Descriptors.local(slot.socket);
      boolean isClient = slot.server != null;
      if (local == null || !(isClient || ports.get(local.getPort()))) {
        slot.use = isClient ? Use.NAMED : Use.IGNORED;
        return;
      }
      InetSocketAddress remote = isClient ? slot.server : Descriptors.remote(slot.socket);
      Mailbox mailbox = isClient ? mailboxes.forConnecting() : mailboxes.serving(local);
      if (remote != null && mailbox != null) {
        var stream = new JdkStream(Descriptors.ofJdk(slot.socket));
        slot.connection = new Connection(shared, stream, mailbox, local, remote, isClient);
        if (isClient && introduce) {
          // So the server's agent learns where this one is, though the program may never write.
          slot.connection.out.announce(Notice.Kind.BYTES, 0);
        }
      }
      slot.use = Use.NAMED;
    }
  }

  private @Nullable Slot slotOf(@Nullable Object socket) throws Throwable {
    int number = socket == null ? -1 : Descriptors.number(socket);
    if (socket == null || number < 0) {
      return null;
    }
    Slot[] slots = byDescriptor;
    Slot slot = number < slots.length ? slots[number] : null;
    return slot != null && slot.isOf(socket) ? slot : newSlot(number, socket);
  }

  private synchronized Slot newSlot(int number, Object socket) {
    if (number >= byDescriptor.length) {
      byDescriptor = Arrays.copyOf(byDescriptor, 2 * number);
    }
    Slot old = byDescriptor[number];
    if (old != null && old.socket == socket) {
      return old;
    }
    if (old != null && old.connection != null) {
      old.connection.abandon(); // A cleaner may have closed it.
    }
    var slot = new Slot(socket);
    byDescriptor[number] = slot;
    return slot;
  }
}
