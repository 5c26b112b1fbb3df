package io.cutwatch.node.post;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.PolledTransport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's post. It has no thread: a lane dials each other node, at its store's port, and the lane
 * and the indexer then work that link themselves. Letters to this node stay in memory. Thread-safe.
 */
public final class PostOffice {
  static final int MAX_LETTER_BYTES = 8_000_000;

  record Admission(Desk desk, long asker) {}

  private final String self;
  private final @Nullable Credential credential;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Map<String, Desk> desks = new HashMap<>();
  private volatile String cluster = "";
  private volatile Holders holders = Holders.NONE;
  private volatile Runnable whenAsked = () -> {};

  public PostOffice(Address self, @Nullable Credential credential) {
    this.self = self.toString();
    this.credential = credential;
  }

  /** Call it at every change, and every few seconds, from one thread. */
  public void clusterIs(String id, List<ClusterView.Member> members) {
    holders = holders.updated(members, System.nanoTime());
    cluster = id;
  }

  /** The action must not block. It is called whenever a lane starts to ask about a run. */
  public void whenAsked(Runnable action) {
    whenAsked = action;
  }

  /** The runs that some lane is asking about. */
  public synchronized List<String> askedRuns() {
    desks.values().removeIf(Desk::closeIfDeserted);
    return desks.keySet().stream().filter(run -> desk(run).hasAskers()).toList();
  }

  /** Takes a link that another node's lane has opened. */
  public Link.Handler admit(Link accepted, Message.Correspond opening) {
    if (cluster.isEmpty()) {
      // The lane dials again, and by then this node has caught up with the ledger.
      accepted.close();
    }
    Visit visit;
    synchronized (this) {
      Desk desk = desk(opening.run());
      visit = new Visit(desk, accepted, welcomeOf(self), new Dispatch(newTray()));
      desk.seat(visit);
    }
    whenAsked.run();
    return visit;
  }

  Admission admitOwn(String run, Consumer<byte[]> replies) {
    Admission admission;
    synchronized (this) {
      admission = new Admission(desk(run), desk(run).admit(replies));
    }
    whenAsked.run();
    return admission;
  }

  /** For the run's indexer, on its thread. */
  public Counter counter(String run) {
    var links = new PolledTransport("indexer", credential);
    synchronized (this) {
      return new Counter(desk(run), links);
    }
  }

  /** For a lane, on its thread. Once it is {@code calledOff}, receiving throws. */
  public Mailbox mailbox(String run, BooleanSupplier calledOff) {
    return new Mailbox(this, run, new PolledTransport("lane", credential), calledOff);
  }

  private Desk desk(String run) {
    return desks.computeIfAbsent(run, name -> new Desk(newTray()));
  }

  public List<String> nodes() {
    return holders.nodes();
  }

  public List<String> holders(long history) {
    return holders.of(history);
  }

  /** Whether lanes may ask this node about a history. */
  public boolean holds(long history) {
    return holders(history).contains(self);
  }

  String self() {
    return self;
  }

  Message.Welcome welcomeOf(String node) {
    return new Message.Welcome(cluster, node);
  }

  <T> Tray<T> newTray() {
    return new Tray<>(queuedBytes);
  }

  static byte[] checkLength(byte[] letter) {
    if (letter.length > MAX_LETTER_BYTES) {
      throw new IllegalArgumentException(
          "a letter has at most " + MAX_LETTER_BYTES + " bytes, not " + letter.length);
    }
    return letter;
  }
}
