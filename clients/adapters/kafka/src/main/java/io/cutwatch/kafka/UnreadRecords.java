package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that one consumer's application has taken out of their batches, and may not have
 * read. To be handed a record can itself be the news, so they are accepted before the process next
 * changes a flag or stamps. But a thread that takes several and then goes back to read one was only
 * copying them: each is then accepted as it is read. Thread-safe.
 */
final class UnreadRecords implements AutoCloseable {
  private static final int MOST_KEPT = 10_000;

  private record Taken(AcceptingRecord<?, ?> record, Thread by) {}

  private final List<Taken> taken = new ArrayList<>();
  private final Runnable stopListening;
  private volatile boolean any;

  UnreadRecords(Probe probe) {
    stopListening = probe.beforeEachUse(this::acceptAll);
  }

  synchronized void taken(AcceptingRecord<?, ?> record) {
    if (taken.size() == MOST_KEPT) {
      acceptAll();
    }
    taken.add(new Taken(record, Thread.currentThread()));
    any = true;
  }

  /** Call this once the record has been accepted for its first reading. */
  synchronized void read(AcceptingRecord<?, ?> record) {
    int last = taken.size() - 1;
    for (int i = last; i >= 0; i--) {
      if (taken.get(i).record().equals(record)) {
        Thread taker = taken.remove(i).by();
        if (taker.equals(Thread.currentThread())) {
          List<Taken> later = taken.subList(i, last);
          later.stream()
              .filter(each -> each.by().equals(taker))
              .forEach(each -> each.record().wasCopied());
          later.removeIf(each -> each.by().equals(taker));
        }
        break;
      }
    }
    any = !taken.isEmpty();
  }

  /** Call this for each new batch too, so that no more than one is kept. */
  void acceptAll() {
    if (any) {
      synchronized (this) {
        taken.forEach(each -> each.record().accept());
        taken.clear();
        any = false;
      }
    }
  }

  @Override
  public void close() {
    acceptAll();
    stopListening.run();
  }
}
