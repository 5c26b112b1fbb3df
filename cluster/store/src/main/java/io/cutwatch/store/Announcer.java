package io.cutwatch.store;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Tells the far end of a link what is held here. A slow listener just gets fewer, later updates.
 */
final class Announcer {
  /** How soon the far end hears of a copy. */
  enum Pace {
    /** After each sync. */
    PROMPT,

    /** After each {@link #markStale}. */
    SLOW,
    /** After each {@link #markStale} that asks for everything. */
    RARE,

    /** It no longer cares, and hears only if less is held than it was told. */
    SILENT
  }

  /** One history on the link. */
  final class Subscription {
    final Copy copy;
    private final int slot;
    private Pace pace = Pace.SLOW;
    private boolean changed;
    private long toldHeld;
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

    /** As {@link Copy#touch}. */
    long touch() {
      return slot + toldAliveMicros;
    }

    private void setPace(Pace next) {
      if (next == Pace.PROMPT && pace != Pace.PROMPT) {
        copy.addListener(this);
      } else if (next != Pace.PROMPT && pace == Pace.PROMPT) {
        copy.removeListener(this);
      }
      pace = next;
    }

    private boolean isStale() {
      return pace == Pace.SILENT
          ? copy.held() < toldHeld
          : copy.held() != toldHeld
              || copy.confirmed != toldConfirmed
              || copy.aliveMicros() != toldAliveMicros;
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
  void add(Copy copy, Pace pace) {
    Subscription subscription = new Subscription(copy, slots.next());
    slots.add(subscription);
    subscription.setPace(pace);
    subscription.markChanged();
  }

  void setPaces(Function<Copy, Pace> paces) {
    slots.all().forEach(subscription -> subscription.setPace(paces.apply(subscription.copy)));
  }

  boolean isFull() {
    return slots.isFull();
  }

  Copy copyAt(int slot) {
    return slots.get(slot).copy;
  }

  /** Has the next flush bring the far end up to date. */
  void markStale(boolean rareToo) {
    for (Subscription subscription : slots.all()) {
      if ((rareToo || subscription.pace != Pace.RARE) && subscription.isStale()) {
        subscription.markChanged();
      }
    }
  }

  void flush() {
    while (!unsent.isEmpty() && link.isWritable()) {
      int count = Math.min(unsent.size(), MAX_HOLDINGS_PER_MESSAGE);
      List<Message.Holding> holdings = new ArrayList<>(count);
      for (int i = 0; i < count; i++) {
        Subscription subscription = unsent.get(i);
        Copy copy = subscription.copy;
        subscription.changed = false;
        subscription.toldHeld = copy.held();
        subscription.toldConfirmed = copy.confirmed;
        subscription.toldAliveMicros = copy.aliveMicros();
        holdings.add(
            new Message.Holding(
                subscription.slot, copy.held(), copy.confirmed, copy.aliveMicros()));
      }
      unsent.subList(0, count).clear();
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
    setPaces(copy -> Pace.SILENT);
  }
}
