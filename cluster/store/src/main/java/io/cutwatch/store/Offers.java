package io.cutwatch.store;

import io.cutwatch.store.bytes.HistorySlots;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The confirmed bytes that one peer says it has, and those of them that this store lacks. */
final class Offers {
  /** The offers for one partition. */
  static final class OfPartition {
    private HistorySlots slots = new HistorySlots();
    private final List<Message.Holding> latestBySlot = new ArrayList<>();

    /** Offers that no page has met, in the order in which to fetch them. */
    final Map<Long, Message.Holding> lacking = new LinkedHashMap<>();

    /** Offers that the mirror cannot use until this node hears of a trim that the peer has made. */
    private final Map<Long, Message.Holding> beyondMirror = new LinkedHashMap<>();

    /** Offers whose grace is over, and of which the mirror has not been told. */
    private final Queue<News> forMirror = new ArrayDeque<>();

    long askAgainAtMillis;
    private int losses;

    private void forget(RunStorage run) {
      List<Message.Holding> rest = remembered(run, latestBySlot);
      slots = new HistorySlots();
      latestBySlot.clear();
      rest.forEach(this::note);
      lacking.keySet().removeIf(run::isForgotten);
      beyondMirror.keySet().removeIf(run::isForgotten);
    }

    private void note(Message.Holding holding) {
      int slot = slots.slotOf(holding.history());
      if (slot < latestBySlot.size()) {
        latestBySlot.set(slot, holding);
      } else {
        latestBySlot.add(holding);
      }
    }
  }

  /** The pages of a stream before {@code end} are on their way. */
  record Awaited(Stream stream, long end) {}

  private record News(
      Partition partition, List<Message.Holding> holdings, List<Awaited> pages, long atMillis) {
    /** A checker that heard of the bytes before their pages would fetch them history by history. */
    boolean awaitsPages(long nowMillis) {
      return nowMillis - atMillis < Stream.MIRROR_PATIENCE_MILLIS
          && pages.stream().anyMatch(each -> each.stream().next() < each.end());
    }
  }

  private record AllTold(long placement, long atMillis) {}

  /** For this long, bytes that a peer has are taken to be on their way here in pages. */
  private static final long GRACE_MILLIS = 250;

  private final Map<Partition, OfPartition> byPartition = new LinkedHashMap<>();
  private final Queue<News> waiting = new ArrayDeque<>();
  private @Nullable AllTold allTold;
  private long reviewedAtMillis;

  void note(
      Partition partition, List<Message.Holding> offered, List<Awaited> pages, long nowMillis) {
    List<Message.Holding> holdings = remembered(partition.run, offered);
    if (holdings.stream()
        .anyMatch(holding -> Placement.groupOf(holding.history()) != partition.group)) {
      throw new MalformedException("a history is not of group " + partition.group);
    }
    OfPartition offers = byPartition.computeIfAbsent(partition, key -> new OfPartition());
    holdings.forEach(offers::note);
    waiting.add(new News(partition, holdings, pages, nowMillis));
  }

  private static List<Message.Holding> remembered(RunStorage run, List<Message.Holding> all) {
    return all.stream().filter(holding -> !run.isForgotten(holding.history())).toList();
  }

  /** Call when the run has forgotten further histories. */
  void forget(RunStorage run) {
    byPartition.forEach(
        (partition, offers) -> {
          if (partition.run == run) {
            offers.forget(run);
          }
        });
  }

  void noteAllTold(long placement, long nowMillis) {
    allTold = new AllTold(placement, nowMillis);
  }

  /** Whether the peer has made all its offers for these members, and they have been looked at. */
  boolean areComplete(long placement) {
    return allTold != null
        && allTold.placement() == placement
        && reviewedAtMillis - allTold.atMillis() >= GRACE_MILLIS;
  }

  /** Looks at the offers whose grace is over, and again at all of a partition that lost bytes. */
  void review(long nowMillis) {
    reviewedAtMillis = nowMillis;
    byPartition.keySet().removeIf(partition -> partition.run.deleted);
    byPartition.forEach(
        (partition, offers) -> {
          int losses = partition.losses.get();
          if (losses != offers.losses) {
            offers.losses = losses;
            waiting.add(
                new News(partition, List.copyOf(offers.latestBySlot), List.of(), nowMillis));
          }
          offers.lacking.values().removeIf(holding -> !isLacking(partition, holding));
          // A history that has ended is never offered again.
          offers.beyondMirror.values().removeIf(holding -> tellMirror(partition, holding));
        });
    while (!waiting.isEmpty() && nowMillis - waiting.element().atMillis() >= GRACE_MILLIS) {
      News news = waiting.remove();
      OfPartition offers = byPartition.get(news.partition());
      if (offers != null) {
        news.holdings().forEach(holding -> review(news.partition(), offers, holding));
        offers.forMirror.add(news);
      }
    }
    byPartition.forEach((partition, offers) -> passOnToMirror(partition, offers, nowMillis));
  }

  private static void review(Partition partition, OfPartition offers, Message.Holding holding) {
    if (isLacking(partition, holding)) {
      offers.lacking.put(holding.history(), holding);
    } else if (!offers.lacking.isEmpty()) {
      offers.lacking.remove(holding.history());
    }
  }

  private static void passOnToMirror(Partition partition, OfPartition offers, long nowMillis) {
    while (!offers.forMirror.isEmpty() && !offers.forMirror.element().awaitsPages(nowMillis)) {
      for (Message.Holding holding : offers.forMirror.remove().holdings()) {
        if (!tellMirror(partition, holding)) {
          offers.beyondMirror.put(holding.history(), holding);
        } else if (!offers.beyondMirror.isEmpty()) {
          offers.beyondMirror.remove(holding.history());
        }
      }
    }
  }

  /** Returns false if the run has a mirror that cannot use the offer yet. */
  private static boolean tellMirror(Partition partition, Message.Holding holding) {
    Mirror mirror = partition.run.mirror;
    if (mirror == null || partition.run.isForgotten(holding.history())) {
      return true; // A new mirror is told everything again.
    }
    // A peer that has trimmed more than this node knows of cannot serve the bytes between.
    if (holding.start() > 0
        && mirror.coverage.firstMissing(holding.history(), 0) < holding.start()) {
      return false;
    }
    mirror.raise(holding.history(), holding.length(), holding.aliveMicros(), holding.behindHoles());
    return true;
  }

  private static boolean isLacking(Partition partition, Message.Holding holding) {
    Extent lacking = partition.belongsHere ? partition.coverage.firstLacking(holding) : null;
    return lacking != null
        && !partition.run.isForgotten(holding.history())
        && !partition.isCutOff(holding.history(), lacking.from());
  }

  Map<Partition, OfPartition> byPartition() {
    return byPartition;
  }

  /** Null if the peer has said nothing of the history. */
  Message.@Nullable Holding of(Partition partition, long history) {
    OfPartition offers = byPartition.get(partition);
    int slot = offers == null ? -1 : offers.slots.find(history);
    return offers == null || slot < 0 ? null : offers.latestBySlot.get(slot);
  }

  /** As {@link Message.Holding#firstMissing}. */
  long firstMissing(Partition partition, long history, long offset) {
    Message.Holding holding = of(partition, history);
    return holding == null ? offset : holding.firstMissing(offset);
  }

  void clear() {
    byPartition.clear();
    waiting.clear();
    allTold = null;
  }
}
