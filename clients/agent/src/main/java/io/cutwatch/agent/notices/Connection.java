package io.cutwatch.agent.notices;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** This end of a TCP connection on a named port, and its ways to the other end's agent. */
public final class Connection {
  /** In a client's id: it expects to share memory, so its opening has no datagram. */
  private static final long EXPECTS_MEMORY = 2;

  final long id;
  final InetSocketAddress remote;
  final long since;
  final News.Told told = new News.Told();
  final Mailbox mailbox;
  final Inflow in;
  final Outflow out;

  /** Null between hosts. */
  final @Nullable SharedLine line;

  private final Network network;
  private final InetSocketAddress local;

  /** Null at the server's end. */
  private final Network.@Nullable Server server;

  /** Where datagrams go until the peer's agent has sent one. */
  private final List<Contact> likelyAgents;

  /** Ends that share memory mostly do without, and so stay clear of the mailbox's lock. */
  private volatile @Nullable Inbox inbox;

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
    this.local = local;
    long random = ThreadLocalRandom.current().nextLong() | 1;
    id =
        server != null && network.isNear(server)
            ? random | EXPECTS_MEMORY
            : random & ~EXPECTS_MEMORY;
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
    boolean isPaired = line != null && line.isPaired();
    long client = server == null && line != null ? line.peer() : id;
    if (!sharesMemory() || (client & EXPECTS_MEMORY) == 0) {
      inbox();
    }
    if (server != null) {
      likelyAgents = List.of(new Contact(remote, since));
    } else {
      likelyAgents =
          isPaired || inbox().agent() != null ? List.of() : mailbox.greetersAt(remote.getAddress());
    }
    in = new Inflow(this, network);
    out = new Outflow(this, network);
  }

  Inbox inbox() {
    Inbox claimed = inbox;
    return claimed != null ? claimed : claimInbox();
  }

  private synchronized Inbox claimInbox() {
    Inbox claimed = inbox;
    if (claimed == null) {
      claimed = mailbox.claim(Flow.of(remote, local), this::couldBePeer);
      inbox = claimed;
      if (isClosed) {
        mailbox.close(claimed);
      }
    }
    return claimed;
  }

  /** After a reset, a later connection can have the same ends while this one is still open. */
  private boolean couldBePeer(Contact agent) {
    return server == null
        ? network.now() - since <= Network.OPENING_NANOS
            || (line != null && line.hasPeerSince(agent.time()))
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
      synchronized (this) {
        if (inbox != null) {
          mailbox.close(inbox);
        }
      }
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

  /** A client expects a server to be where it just was. */
  boolean opensInMemory() {
    return (id & EXPECTS_MEMORY) != 0 && sharesMemory();
  }

  boolean expectsMemory() {
    return opensInMemory() && network.now() - since <= Network.OPENING_NANOS;
  }

  /** Whether some agent may want them. */
  boolean needsDatagrams() {
    if ((line != null && line.isPaired()) || expectsMemory()) {
      return false;
    }
    return inbox().agent() != null
        || (!likelyAgents.isEmpty() && (server != null || !in.isFromAStranger()));
  }

  void post(Notice notice) {
    Contact agent = inbox().agent();
    for (Contact each : agent == null || server != null ? likelyAgents : List.of(agent)) {
      mailbox.send(Flow.of(local, remote), notice, each);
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
