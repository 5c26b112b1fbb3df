package io.cutwatch.agent.notices;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** This end of a TCP connection on a named port, and its ways to the other end's agent. */
public final class Connection {
  final long id = ThreadLocalRandom.current().nextLong() | 1;
  final InetSocketAddress remote;
  final long since;
  final News.Told told = new News.Told();
  final Mailbox mailbox;
  final Inbox inbox;
  final Inflow in;
  final Outflow out;

  /** Null between hosts. */
  final @Nullable SharedLine line;

  private final Network network;
  private final Flow outgoing;

  /** Null at the server's end. */
  private final Network.@Nullable Server server;

  /** Where datagrams go until the peer's agent has sent one. */
  private final List<Contact> likelyAgents;

  private boolean wasPaired;
  private volatile boolean isConnecting;
  private volatile boolean isClosed;

  /** A client's, as soon as it has a port. */
  Connection(Network network, InetSocketAddress local, Network.Dial dial) {
    this(network, local, dial.server().address, dial.mailbox(), dial.since(), dial.server(), null);
    isConnecting = true;
  }

  Connection(
      Network network,
      InetSocketAddress local,
      InetSocketAddress remote,
      Mailbox mailbox,
      long since,
      Network.@Nullable Server server,
      @Nullable Long listeningSince) {
    this.network = network;
    this.remote = remote;
    this.mailbox = mailbox;
    this.since = since;
    this.server = server;
    SharedLine.Host host = network.host;
    if (host == null
        || !(remote.getAddress().isLoopbackAddress()
            || remote.getAddress().equals(local.getAddress()))) {
      line = null;
    } else if (server != null) {
      line = new SharedLine(host, id, local, remote, since, null);
    } else {
      line = new SharedLine(host, id, remote, local, since, listeningSince);
    }
    outgoing = Flow.of(local, remote);
    inbox = mailbox.claim(Flow.of(remote, local), this::couldBePeer);
    if (server != null) {
      likelyAgents = List.of(new Contact(remote, since));
    } else {
      boolean isFound = inbox.agent() != null || (line != null && line.isPaired());
      likelyAgents = isFound ? List.of() : mailbox.greetersAt(remote.getAddress());
    }
    in = new Inflow(this, network);
    out = new Outflow(this, network);
  }

  /** After a reset, a later connection can have the same ends while this one is still open. */
  private boolean couldBePeer(Contact agent) {
    return server == null
        ? network.now() - since <= Network.OPENING_NANOS
        : Math.abs(agent.time() - since) <= Network.BETWEEN_GREETINGS_NANOS;
  }

  public void connected() {
    isConnecting = false;
    in.opened();
  }

  public void beforeWrite(long length) {
    if (length > 0) {
      out.beforeWrite(length);
    }
  }

  public void wrote(long count) {
    out.wrote(count);
  }

  public void beforeUrgentWrite() {
    out.beforeUrgentWrite();
  }

  public void read(long count) {
    in.read(count);
  }

  public void sawWaiting(int count) {
    if (count > 0) {
      in.sawWaiting(count);
    }
  }

  public void readEnd() {
    if (!isClosed) { // Or else the program's own close has ended the read.
      in.readEnd();
    }
  }

  /** A connect, a read or a write has failed, which tells of what the peer has done. */
  public void failed() {
    if (isConnecting) {
      beforeClose();
    } else if (!isClosed) {
      in.failed();
    }
  }

  public void beforeShutdown() {
    if (!isConnecting) {
      out.beforeEnd(Notice.SHUT_DOWN);
    }
  }

  public void beforeClose() {
    if (isClosed) {
      return;
    }
    if (isConnecting && server != null) {
      out.withdraw();
      network.refused(server);
    } else {
      out.beforeEnd(Notice.CLOSED);
      in.hearOpening(/* mustSettle= */ true);
    }
    forget();
  }

  /** For a socket that has been closed unseen, as by a cleaner. */
  public void forget() {
    if (!isClosed) {
      isClosed = true;
      out.stop();
      mailbox.close(inbox);
    }
  }

  boolean sharesMemory() {
    return line != null && !line.isAbandoned();
  }

  /** The reader's lock is held. */
  void notePairing() {
    if (!wasPaired && server != null) {
      wasPaired = true;
      network.sharesMemoryWith(server);
    }
  }

  /** Whether some agent may want them. A client expects a server to be where it just was. */
  boolean needsDatagrams() {
    if (line != null
        && (line.isPaired() || (sharesMemory() && server != null && network.isNear(server)))) {
      return false;
    }
    return inbox.agent() != null
        || (!likelyAgents.isEmpty() && (server != null || !in.isFromAStranger()));
  }

  void post(Notice notice) {
    Contact agent = inbox.agent();
    for (Contact each : agent == null || server != null ? likelyAgents : List.of(agent)) {
      mailbox.send(outgoing, notice, each);
    }
  }

  void share(Notice notice) {
    if (line != null && sharesMemory()) {
      line.put(notice);
    }
  }

  void vouch(long notices, long end) {
    if (line != null && sharesMemory()) {
      line.vouch(notices, end);
    }
  }
}
