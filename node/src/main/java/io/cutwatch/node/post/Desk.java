package io.cutwatch.node.post;

import io.cutwatch.checker.Indexer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Where the letters for one run's indexer wait, even before it has started. Thread-safe. */
public final class Desk implements Indexer.Replies {
  /** With no letter, it says that the asker has gone. */
  @SuppressWarnings("ArrayRecordComponent") // Handed on, never compared.
  record Arrival(long asker, byte @Nullable [] letter) {}

  /** Takes a lane's letter. */
  public interface Reader {
    void read(long asker, byte[] letter);
  }

  private final Tray<Arrival> arrivals;
  private final Map<Long, Consumer<byte[]>> askers = new ConcurrentHashMap<>();
  private volatile @Nullable Runnable bell;

  Desk(Tray<Arrival> arrivals) {
    this.arrivals = arrivals;
  }

  /** The bell is rung, on any thread, whenever there is something to pass on. */
  void attend(Runnable bell) {
    this.bell = bell;
  }

  public void leave() {
    bell = null;
  }

  void admit(long asker, Consumer<byte[]> replies) {
    askers.put(asker, replies);
  }

  void put(long asker, byte[] letter) {
    if (arrivals.offer(new Arrival(asker, letter), letter.length)) {
      ring();
    }
  }

  void dismiss(long asker) {
    askers.remove(asker);
    arrivals.add(new Arrival(asker, null));
    ring();
  }

  private void ring() {
    Runnable attendant = bell;
    if (attendant != null) {
      attendant.run();
    }
  }

  boolean hasAskers() {
    return !askers.isEmpty();
  }

  /** Closes the desk for good, if nobody is on either side of it. */
  boolean closeIfDeserted() {
    boolean deserted = askers.isEmpty() && bell == null;
    if (deserted) {
      arrivals.close();
    }
    return deserted;
  }

  /** Passes on what has come by now, and no more. For the indexer's thread alone. */
  public void drainInto(Reader asked, LongConsumer askerGone) {
    Arrival next;
    for (int left = arrivals.size(); left > 0 && (next = arrivals.poll()) != null; left--) {
      if (next.letter() == null) {
        askerGone.accept(next.asker());
      } else {
        asked.read(next.asker(), next.letter());
      }
    }
  }

  @Override
  public void send(long asker, byte[] letter) {
    Consumer<byte[]> replies = askers.get(asker);
    if (replies != null) {
      replies.accept(PostOffice.checkLength(letter));
    }
  }
}
