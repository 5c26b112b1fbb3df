package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Message;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets requests committed by the ledger, through any store. It sends one at a time, so that a list
 * is never complete before its earlier parts and its losses are in.
 */
final class Requests {
  /** Two queues share the links. One has the even ids, and the other the odd ones. */
  enum Lane {
    CHANGES(0, 1_000),
    /** A new shipper waits for the answer, so it turns to another store as soon as for a page. */
    QUESTIONS(1, 300);

    private final int firstId;
    private final long patienceMillis;

    Lane(int firstId, long patienceMillis) {
      this.firstId = firstId;
      this.patienceMillis = patienceMillis;
    }
  }

  private record Entry(HostRequest request, BiConsumer<StoreLink, Message.Reply> onCommit) {}

  private static final int MAX_DOUBLINGS = 2;
  private static final long RETRY_MILLIS = 100;

  private final Clock clock;
  private final Warnings warnings;
  private final long patienceMillis;
  private final Queue<Entry> queue = new ArrayDeque<>();
  private long id;
  private long answered;
  private int turn;
  private int tries;
  private long sendAtMillis;
  private @Nullable StoreLink asked;

  Requests(Clock clock, Lane lane) {
    id = lane.firstId;
    patienceMillis = lane.patienceMillis;
    this.clock = clock;
    this.warnings = new Warnings(clock);
  }

  void add(HostRequest request) {
    add(request, () -> {});
  }

  void add(HostRequest request, Runnable onCommit) {
    ask(request, store -> onCommit.run());
  }

  /** {@code onCommit} is given the store that answered. */
  void ask(HostRequest request, Consumer<StoreLink> onCommit) {
    queue.add(new Entry(request, (store, reply) -> onCommit.accept(store)));
  }

  /** {@code onCommit} is given the ids that other histories have. */
  void claim(HostRequest.ClaimIds request, Consumer<List<Long>> onCommit) {
    queue.add(new Entry(request, (store, reply) -> onCommit.accept(reply.takenIds())));
  }

  /** How many requests are known to have been committed. */
  long answered() {
    return answered;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  void clear() {
    queue.clear();
    advance();
  }

  void send(Collection<StoreLink> links) {
    if (queue.isEmpty() || (clock.millis() < sendAtMillis && asked != null && asked.isUp())) {
      return;
    }
    List<StoreLink> usable =
        links.stream().filter(link -> link.isWritable() && link.view() != null).toList();
    if (!usable.isEmpty()) {
      turn = asked == null ? turn : usable.indexOf(asked) + 1;
      int passed = 0;
      while (passed < usable.size() && inTurn(usable, passed).owesAnswer()) {
        passed++;
      }
      turn += passed % usable.size();
      asked = inTurn(usable, 0);
      // The next store in turn may be silent too, as when a zone is lost.
      for (int i = 1; tries == 0 && holdsUpPages() && i < usable.size(); i++) {
        inTurn(usable, i).hail();
      }
      asked.send(new Message.Request(id, queue.element().request()));
      // If the ledger is merely busy with a thousand hosts, repeating often would keep it so.
      long millis = patienceMillis << Math.min(MAX_DOUBLINGS, tries / 2);
      sendAtMillis =
          clock.millis()
              + (tries++ == 0 && holdsUpPages() ? Lane.QUESTIONS.patienceMillis : millis);
    }
  }

  private StoreLink inTurn(List<StoreLink> links, int later) {
    return links.get(Math.floorMod(turn + later, links.size()));
  }

  /** Such a request turns from a silent store as soon as pages would. */
  private boolean holdsUpPages() {
    HostRequest request = queue.element().request();
    return request instanceof HostRequest.Register
        || request instanceof HostRequest.ReportClock
        || request instanceof HostRequest.ClaimIds;
  }

  void replied(Message.Reply reply, StoreLink from) {
    if (reply.id() != id || queue.isEmpty()) {
      return;
    }
    if (reply.problem().isEmpty()) {
      advance();
      answered++;
      queue.remove().onCommit().accept(from, reply);
    } else if (from == asked) {
      warnings.warn(
          "The ledger has not taken a request, which will be repeated: " + reply.problem());
      sendAtMillis = clock.millis() + RETRY_MILLIS;
    }
  }

  private void advance() {
    id += 2;
    tries = 0;
    asked = null;
  }
}
