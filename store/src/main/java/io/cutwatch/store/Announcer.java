package io.cutwatch.store;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Slots;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells the far end of a link what is held here. A slow listener just gets fewer, later updates.
 */
final class Announcer {
  /** One history on the link. */
  final class Subscription {
    final Copy copy;
    private final int slot;
    private boolean changed;
    private long toldConfirmed;
    private long toldAliveMicros;

    private Subscription(Copy copy, int slot) {
      this.copy = copy;
      this.slot = slot;
    }

    void markChanged() {
      if (!changed) {
        changed = true;
        unsent.add(this);
      }
    }
  }

  private static final int MAX_HOLDINGS_PER_MESSAGE = 10_000;
  private static final int MAX_DELETED_SLOTS = 10_000;

  private final Link link;
  private final Slots<Subscription> slots = new Slots<>();
  private final List<Subscription> unsent = new ArrayList<>();

  Announcer(Link link) {
    this.link = link;
  }

  /** Gives a copy the next slot. */
  void add(Copy copy) {
    Subscription subscription = new Subscription(copy, slots.next());
    slots.add(subscription);
    copy.subscriptions.add(subscription);
    subscription.markChanged();
  }

  boolean isFull() {
    return slots.isFull();
  }

  Copy copyAt(int slot) {
    return slots.get(slot).copy;
  }

  /**
   * Confirmed lengths and sightings ride along with what is held; this sends those that did not.
   */
  void markStale() {
    for (Subscription subscription : slots.all()) {
      if (subscription.toldConfirmed != subscription.copy.confirmed
          || subscription.toldAliveMicros != subscription.copy.aliveMicros()) {
        subscription.markChanged();
      }
    }
  }

  void flush() {
    while (!unsent.isEmpty() && link.isWritable()) {
      List<Subscription> batch =
          unsent.subList(0, Math.min(unsent.size(), MAX_HOLDINGS_PER_MESSAGE));
      List<Message.Holding> holdings = new ArrayList<>(batch.size());
      for (Subscription subscription : batch) {
        Copy copy = subscription.copy;
        subscription.changed = false;
        subscription.toldConfirmed = copy.confirmed;
        subscription.toldAliveMicros = copy.aliveMicros();
        holdings.add(
            new Message.Holding(
                subscription.slot, copy.held(), copy.confirmed, copy.aliveMicros()));
      }
      batch.clear();
      link.send(new Message.Holdings(holdings));
    }
  }

  /** Slots are never reused, so only a new link lets go of the copies of deleted runs. */
  void closeLinkIfMostlyDeleted() {
    long deleted = slots.all().stream().filter(slot -> slot.copy.run.deleted).count();
    if (deleted > Math.max(MAX_DELETED_SLOTS, slots.next() / 2)) {
      link.close();
    }
  }

  void close() {
    slots.all().forEach(subscription -> subscription.copy.subscriptions.remove(subscription));
  }
}
