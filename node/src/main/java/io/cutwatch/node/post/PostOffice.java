package io.cutwatch.node.post;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's post. It dials a node, at its store's port, when a lane first writes to it, and has a
 * thread of its own for all these links. Letters to this node stay in memory. Thread-safe.
 */
public final class PostOffice implements AutoCloseable {
  static final int MAX_LETTER_BYTES = 8_000_000;

  private final String self;
  private final Transport transport;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Desks desks = new Desks(queuedBytes);
  private final Map<String, RemoteRoute> routes = new HashMap<>();
  private volatile String cluster = "";
  private volatile Holders holders = Holders.NONE;

  public PostOffice(Address self, @Nullable Credential credential) {
    this.self = self.toString();
    transport = new Transport("post", credential);
  }

  /** Call it at every change, and every few seconds. Until then, no other node is let in. */
  public synchronized void clusterIs(String id, List<ClusterView.Member> members) {
    holders = holders.updated(members, System.nanoTime());
    cluster = id;
  }

  /** Takes a link that has opened with {@link Message.Correspond}. Call it on the link's thread. */
  public void admit(Link accepted) {
    if (cluster.isEmpty()) {
      accepted.close();
      return;
    }
    transport.adopt(
        accepted,
        link -> {
          Dispatch replies = newDispatch();
          link.send(new Message.Welcome(cluster, self));
          replies.open(link);
          return new Visit(desks, replies);
        });
  }

  public Desks desks() {
    return desks;
  }

  /**
   * Opens a lane's mailbox.
   *
   * @param bell rung, on any thread, for a letter that comes while the lane is not receiving
   * @param calledOff once this is true, receiving throws
   */
  public Mailbox mailbox(String run, Runnable bell, BooleanSupplier calledOff) {
    return new Mailbox(this, run, new Tray<>(queuedBytes), bell, calledOff);
  }

  public List<String> nodes() {
    return holders.nodes();
  }

  List<String> holders(long history) {
    return holders.of(history);
  }

  /** Whether lanes may ask this node about a history. */
  public boolean holds(long history) {
    return holders(history).contains(self);
  }

  synchronized Route routeTo(String node) {
    if (node.equals(self)) {
      return desks;
    }
    return routes.compute(
        node,
        (name, route) ->
            route == null || route.isSpent()
                ? new RemoteRoute(new Message.Welcome(cluster, node), transport, newDispatch())
                : route);
  }

  private Dispatch newDispatch() {
    return new Dispatch(new Tray<>(queuedBytes), transport);
  }

  static byte[] checkLength(byte[] letter) {
    if (letter.length > MAX_LETTER_BYTES) {
      throw new IllegalArgumentException(
          "a letter has at most " + MAX_LETTER_BYTES + " bytes, not " + letter.length);
    }
    return letter;
  }

  @Override
  public void close() {
    transport.close();
  }
}
