package io.cutwatch.node.post;

import io.cutwatch.checker.Indexer;
import io.cutwatch.wire.PolledTransport;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** An indexer's end of the post. Only {@link #wake} may be called from another thread. */
public final class Counter implements Indexer.Replies, AutoCloseable {
  /** Takes a lane's letter. */
  public interface Reader {
    void read(long asker, byte[] letter);
  }

  private final Desk desk;
  private final PolledTransport links;

  Counter(Desk desk, PolledTransport links) {
    this.desk = desk;
    this.links = links;
    desk.attend(links);
  }

  /** Takes letters in. If there are none, it waits so long for one, or until {@code woken}. */
  public void poll(long waitNanos, BooleanSupplier woken) {
    links.poll(waitNanos, () -> !desk.arrivals.isEmpty() || woken.getAsBoolean());
  }

  public void wake() {
    links.wake();
  }

  /** Passes on what has been taken in by now, and no more. */
  public void drainInto(Reader asked, LongConsumer askerGone) {
    for (int left = desk.arrivals.size(); left > 0; left--) {
      Desk.Arrival next = Objects.requireNonNull(desk.arrivals.poll());
      if (next.letter() == null) {
        askerGone.accept(next.asker());
      } else {
        asked.read(next.asker(), next.letter());
      }
    }
  }

  @Override
  public void send(long asker, byte[] letter) {
    desk.reply(asker, PostOffice.checkLength(letter));
  }

  @Override
  public void close() {
    desk.leave();
    links.close();
  }
}
