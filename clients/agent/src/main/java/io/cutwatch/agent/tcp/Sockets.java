package io.cutwatch.agent.tcp;

import io.cutwatch.agent.hooks.SocketHook;
import io.cutwatch.agent.weaving.Console;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Takes every socket's calls to its connection. Nothing that goes wrong reaches the program. */
final class Sockets extends SocketHook {
  private final BitSet ports;
  private final Connection.Shared shared;
  private final Mailboxes mailboxes;
  private volatile Slot[] byDescriptor = new Slot[1024];
  private volatile boolean isBlind;

  /** What is known of the socket that last had a descriptor. */
  private static final class Slot {
    final Object socket;

    /** Null unless the program has connected it to a named port. */
    @Nullable InetSocketAddress server;

    /** Null with a named port, if the connection can have no notices. */
    @Nullable Connection connection;

    volatile Use use = Use.UNKNOWN;
    volatile boolean isClosed;

    Slot(Object socket) {
      this.socket = socket;
    }
  }

  private enum Use {
    UNKNOWN,
    NAMED,
    IGNORED
  }

  Sockets(BitSet ports, Connection.Shared shared) {
    this.ports = ports;
    this.shared = shared;
    mailboxes = new Mailboxes(shared.probe().runId());
  }

  /** For when some reads may go unseen. Every later change of a flag then follows a doubt. */
  void goBlind(Object cause) {
    shared.probe().acceptLostFromNowOn();
    if (!isBlind) {
      isBlind = true;
      Console.warn("some TCP cannot be followed, so this process has doubts: " + cause);
    }
  }

  @Override
  public void beforeListen(Object socket) {
    try {
      InetSocketAddress local = Descriptors.local(socket);
      if (local != null && ports.get(local.getPort())) {
        mailboxes.serve(local);
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeDatagramBind(@Nullable SocketAddress address) {
    if (address instanceof InetSocketAddress wanted && !wanted.isUnresolved()) {
      mailboxes.giveWay(wanted);
    }
  }

  @Override
  public void beforeConnect(Object socket, SocketAddress remote) {
    try {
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
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeWrite(Object socket, long length) {
    try {
      Connection connection = connectionOf(socket);
      if (connection != null && length > 0) {
        connection.beforeWrite(length);
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeGatheringWrite(Object socket, long address, int count) {
    try {
      if (connectionOf(socket) != null) {
        beforeWrite(socket, Descriptors.lengthOfIovecs(address, count));
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void afterWrite(Object socket, long written, @Nullable Throwable thrown) {
    if (thrown != null) {
      afterRead(socket, 0, thrown); // A write fails because of what the peer has done.
      return;
    }
    try {
      Connection connection = connectionOf(socket);
      if (connection != null && written > 0) {
        connection.wrote(written);
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void afterRead(Object socket, long read, @Nullable Throwable thrown) {
    if (read <= 0 && read != -1 && thrown == null) {
      return;
    }
    try {
      Slot slot = named(socket, /* introduce= */ true);
      if (slot == null || (slot.isClosed && read <= 0)) {
        return; // The program's own close has ended the read.
      }
      Connection connection = slot.connection;
      if (connection == null) {
        shared.probe().acceptLost();
      } else if (thrown != null) {
        connection.failed();
      } else if (read > 0) {
        connection.read(read);
      } else {
        connection.readEnd();
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeShutdownOutput(Object socket) {
    try {
      Connection connection = connectionOf(socket);
      if (connection != null) {
        connection.beforeShutdownOutput();
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeClose(Object socket) {
    try {
      Slot slot = named(socket, /* introduce= */ false);
      if (slot != null) {
        slot.isClosed = true;
        if (slot.connection != null) {
          slot.connection.beforeClose();
        }
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  private @Nullable Connection connectionOf(Object socket) throws Throwable {
    Slot slot = named(socket, /* introduce= */ false);
    return slot == null ? null : slot.connection;
  }

  private @Nullable Slot named(Object socket, boolean introduce) throws Throwable {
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
        slot.connection = new Connection(shared, mailbox, local, remote, isClient);
        if (isClient && introduce) {
          slot.connection.introduce();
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
    return slot != null && slot.socket == socket ? slot : newSlot(number, socket);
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
