package io.cutwatch.node.post;

import io.cutwatch.checker.Post;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.PolledTransport;
import io.cutwatch.wire.Redialer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A lane's end of the post: a link to each other node, which the lane's own thread reads and
 * writes. Only {@link #wake} may be called from another thread.
 */
public final class Mailbox implements Post, AutoCloseable {
  /** How often it looks for links to dial again, and whether the lane has been called off. */
  private static final long LOOK_NANOS = 50_000_000;

  private final PostOffice office;
  private final String run;
  private final PolledTransport links;
  private final BooleanSupplier calledOff;
  private final Tray<Letter> arrived;
  private final Desk ownDesk;
  private final long asker;
  private final Redialer<Call> redialer;
  private final Map<Address, String> nodeByPort = new HashMap<>();
  private final Map<String, Call> calls = new HashMap<>();
  private List<String> dialled = List.of();
  private long lookedNanos = System.nanoTime() - LOOK_NANOS;

  Mailbox(PostOffice office, String run, PolledTransport links, BooleanSupplier calledOff) {
    this.office = office;
    this.run = run;
    this.links = links;
    this.calledOff = calledOff;
    arrived = office.newTray();
    redialer = new Redialer<>(office.self() + System.nanoTime(), Clock.SYSTEM, this::call);
    PostOffice.Admission own = office.admitOwn(run, this::deliverOwn);
    ownDesk = own.desk();
    asker = own.asker();
  }

  private Call call(Address port) {
    String node = Objects.requireNonNull(nodeByPort.get(port));
    var dispatch = new Dispatch(office.newTray());
    var call =
        new Call(
            run,
            office.welcomeOf(node),
            links.transport(),
            dispatch,
            reply -> deliver(node, reply));
    calls.put(node, call);
    return call;
  }

  private void deliver(String node, byte[] reply) {
    arrived.offer(new Letter(node, reply), reply.length);
  }

  /** Called on the thread of this node's indexer. */
  private void deliverOwn(byte[] reply) {
    deliver(office.self(), reply);
    wake();
  }

  private void keepLinks() {
    lookedNanos = System.nanoTime();
    List<String> nodes = nodes();
    if (!nodes.equals(dialled)) {
      dialled = nodes;
      nodeByPort.clear();
      nodes.stream()
          .filter(node -> !node.equals(office.self()))
          .forEach(node -> nodeByPort.put(Address.parse(node).store(), node));
      calls.keySet().retainAll(nodes);
    }
    redialer.keep(nodeByPort.keySet());
  }

  @Override
  public String self() {
    return office.self();
  }

  @Override
  public List<String> nodes() {
    return office.nodes();
  }

  @Override
  public List<String> holders(long history) {
    return office.holders(history);
  }

  @Override
  public void send(String node, byte[] letter) {
    PostOffice.checkLength(letter);
    if (node.equals(office.self())) {
      ownDesk.put(asker, letter);
      return;
    }
    if (!calls.containsKey(node)) {
      keepLinks();
    }
    Call call = calls.get(node);
    if (call != null) {
      call.send(letter);
    }
  }

  /** Takes letters in. If there are none, it waits so long for one, or until {@code woken}. */
  public void poll(long waitNanos, BooleanSupplier woken) {
    if (System.nanoTime() - lookedNanos >= LOOK_NANOS) {
      keepLinks();
    }
    links.poll(Math.min(waitNanos, LOOK_NANOS), () -> !arrived.isEmpty() || woken.getAsBoolean());
  }

  public void wake() {
    links.wake();
  }

  @Override
  public @Nullable Letter receive(long waitNanos) {
    long startNanos = System.nanoTime();
    Letter letter = arrived.poll();
    long leftNanos = waitNanos;
    do {
      if (calledOff.getAsBoolean()) {
        throw new CancellationException("the lane has been stopped");
      }
      if (letter == null) {
        poll(leftNanos, () -> false);
        letter = arrived.poll();
        leftNanos = waitNanos - (System.nanoTime() - startNanos);
      }
    } while (letter == null && leftNanos > 0);
    return letter;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void close() {
    ownDesk.dismiss(asker);
    redialer.keep(List.of());
    links.close();
    arrived.close();
  }
}
