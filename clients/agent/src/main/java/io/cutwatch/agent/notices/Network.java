package io.cutwatch.agent.notices;

import io.cutwatch.agent.flags.ChangeListener;
import io.cutwatch.probe.Probe;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a process's connections share, and how they are opened. An opening is a signal both ways: an
 * accept tells of what the client knew as it connected, and a connect of what the server knew as it
 * began to listen.
 *
 * <p>This package has no socket, thread or clock of its own.
 */
public final class Network implements ChangeListener {
  /** How long the notice of an opening may take. A port is not used again sooner. */
  static final long OPENING_NANOS = TimeUnit.SECONDS.toNanos(1);

  static final long BETWEEN_GREETINGS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STAYS_NEAR_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_SERVERS = 4096;

  /** Stands for a client that was reset before it was accepted, and so has no address. */
  private static final InetSocketAddress NOBODY = new InetSocketAddress(0);

  final Probe probe;
  final News news;
  final Doubts doubts;
  final SharedLine.@Nullable Host host;
  private final Surroundings surroundings;
  private final Budget budget;
  private final Mailboxes mailboxes;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final Map<InetSocketAddress, Server> servers = new ConcurrentHashMap<>();
  private volatile boolean isBlind;
  private volatile boolean hasMetAStranger;

  /** The machine, as far as notices need it. It supplies the host's monotonic clock. */
  public interface Surroundings extends LongSupplier {
    /** If the port cannot be had, the post is closed. */
    Post openPost(InetSocketAddress address);

    /** The same for all processes that have this one's addresses and its clock. */
    long networkId();

    void warn(String text);
  }

  /** What a client remembers of an address. */
  static final class Server {
    final InetSocketAddress address;
    private volatile long greetedUntil = Long.MIN_VALUE;
    private volatile long nearUntil = Long.MIN_VALUE;

    private Server(InetSocketAddress address) {
      this.address = address;
    }
  }

  record Opening(Tidings tidings, News.Told told) {}

  /** A connect that is about to begin. */
  public record Dial(Server server, Mailbox mailbox, Opening opening, long since) {}

  private static final class Listener {
    final InetSocketAddress address;
    final Mailbox mailbox;

    /** Null if it was not seen to begin. */
    final @Nullable Opening opening;

    /** Whatever began to connect before this is not going to be accepted. */
    volatile long since;

    Listener(InetSocketAddress address, Mailbox mailbox, @Nullable Opening opening) {
      this.address = address;
      this.mailbox = mailbox;
      this.opening = opening;
    }

    void forgetEarlierClients(long now) {
      since = now;
      mailbox.closeUnclaimed();
    }
  }

  public Network(Probe probe, int noticesPerSecond, Surroundings surroundings) {
    this.probe = probe;
    this.surroundings = surroundings;
    news = new News(probe);
    doubts = new Doubts(probe, news, surroundings);
    budget = new Budget(noticesPerSecond, now());
    mailboxes =
        new Mailboxes(at -> new Mailbox(probe.runId(), surroundings.openPost(at), surroundings));
    ByteBuffer memory = probe.board().agentsMemory();
    host =
        memory == null
            ? null
            : new SharedLine.Host(probe.board(), memory, surroundings.networkId());
  }

  long now() {
    return surroundings.getAsLong();
  }

  @Override
  public void beforeChange() {
    doubts.settleOpenings(null);
    doubts.record();
  }

  @Override
  public void afterChange() {
    news.countChange();
  }

  private Opening opening(@Nullable InetSocketAddress audience) {
    doubts.settleOpenings(audience);
    doubts.record();
    var told = new News.Told();
    return new Opening(news.tell(told), told);
  }

  public void beforeListen(InetSocketAddress local) {
    listen(local, opening(null));
  }

  private Listener listen(InetSocketAddress local, @Nullable Opening opening) {
    var listener = new Listener(local, mailboxes.serving(local), opening);
    listener.forgetEarlierClients(now());
    listeners.removeIf(earlier -> Mailboxes.overlap(earlier.address, local));
    listeners.add(listener);
    return listener;
  }

  private Listener listenerAt(InetSocketAddress local) {
    for (Listener each : listeners) {
      if (Mailboxes.overlap(each.address, local)) {
        return each;
      }
    }
    return listen(local, null);
  }

  public Connection accepted(InetSocketAddress local, @Nullable InetSocketAddress remote) {
    Listener listener = listenerAt(local);
    if (remote == null) {
      // What it has left behind must not pass for the next client's with its address.
      listener.forgetEarlierClients(now());
    }
    InetSocketAddress client = remote == null ? NOBODY : remote;
    var connection =
        new Connection(this, local, client, listener.mailbox, now(), null, listener.since);
    if (listener.opening != null) {
      connection.out.open(listener.opening, /* isNeeded= */ false);
    }
    connection.in.opened();
    return connection;
  }

  public Dial beforeConnect(InetSocketAddress remote) {
    if (servers.size() > MAX_SERVERS) {
      servers.clear();
    }
    Server server = servers.computeIfAbsent(remote, Server::new);
    Mailbox mailbox = mailboxes.forConnecting();
    long now = now();
    // The server may speak before the first notice has told it where this agent is.
    if (now > server.nearUntil && now > server.greetedUntil) {
      server.greetedUntil = now + BETWEEN_GREETINGS_NANOS;
      mailbox.greet(new Contact(remote, now));
    }
    return new Dial(server, mailbox, opening(remote), now);
  }

  /** The connect has begun, and may have succeeded. */
  public Connection connecting(Dial dial, InetSocketAddress local) {
    var connection = new Connection(this, local, dial);
    connection.out.open(dial.opening(), /* isNeeded= */ true);
    return connection;
  }

  public void refused(Dial dial) {
    refused(dial.server());
  }

  /** Nobody can tell what the server knew as it stopped listening, or died. */
  void refused(Server server) {
    server.greetedUntil = Long.MIN_VALUE;
    server.nearUntil = Long.MIN_VALUE;
    doubts.add();
  }

  void sharesMemoryWith(Server server) {
    server.nearUntil = now() + STAYS_NEAR_NANOS;
  }

  boolean isNear(Server server) {
    return now() <= server.nearUntil;
  }

  boolean mayPost() {
    return budget.spend(now());
  }

  public void beforeDatagramBind(InetSocketAddress wanted) {
    mailboxes.giveWay(wanted);
  }

  /** Keeps the notices of a program that is slow to read, and records doubts that were put off. */
  public void catchUp() {
    mailboxes.collect();
    doubts.catchUp();
  }

  /** Some signals may go unseen from now on, so this process doubts all, and vouches for none. */
  public void goBlind(Object cause) {
    probe.acceptLostFromNowOn();
    if (!isBlind) {
      isBlind = true;
      surroundings.warn("some TCP cannot be followed, so this process has doubts: " + cause);
    }
  }

  boolean isBlind() {
    return isBlind;
  }

  void warnOfStranger(InetSocketAddress remote) {
    if (!hasMetAStranger) {
      hasMetAStranger = true;
      surroundings.warn(
          "bytes from "
              + remote
              + " have no stamp, and are doubts: it has no agent, a proxy or a block of UDP is in"
              + " the way, or one end stalled as they connected. No further peer is named");
    }
  }
}
