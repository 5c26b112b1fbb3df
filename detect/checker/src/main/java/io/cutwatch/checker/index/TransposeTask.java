package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.Transposer.AGE_BITS;
import static io.cutwatch.checker.index.Transposer.AGE_SHIFT;
import static io.cutwatch.checker.index.Transposer.age;
import static io.cutwatch.checker.index.Transposer.lag;
import static io.cutwatch.checker.index.Transposer.receiver;

import java.util.List;

/**
 * Writes who heard from some senders in a pass, as pages of {@link ReceiveRow}s that the node keeps
 * to itself. No two tasks have the same sender.
 */
final class TransposeTask implements Runnable {
  private static final int MAX_ROW = 48;

  /** A sender with several rows has its receives sorted into about so many buckets for each. */
  private static final int BUCKETS_PER_ROW = 16;

  private final Frontier frontier;
  private final RowLists lists;
  private final int number;
  private final Draft draft = new Draft();
  private List<Transposer> parts = List.of();
  private int timelines;
  private long[] gathered = {};
  private long[] byAge = {};

  TransposeTask(Frontier frontier, RowLists lists, int number) {
    this.frontier = frontier;
    this.lists = lists;
    this.number = number;
    draft.extend(Page.HEADER_WORDS);
  }

  /** There are as many tasks as these. */
  void assign(List<Transposer> sorted, int timelineCount) {
    parts = sorted;
    timelines = timelineCount;
  }

  @Override
  public void run() {
    var hearing = new Transposer[parts.size()];
    for (int band = number; band * Band.TIMELINES < timelines; band += parts.size()) {
      int count = 0;
      for (Transposer part : parts) {
        hearing[count] = part;
        count += part.hasHeard(band) ? 1 : 0;
      }
      for (int slot = 0; count > 0 && slot < Band.TIMELINES; slot++) {
        int sender = band * Band.TIMELINES + slot;
        Transposer only = hearing[0];
        if (count > 1) {
          gather(sender, hearing, count);
        } else if (only.start(sender) < only.end(sender)) {
          write(sender, only.latest(sender), only.hearers, only.start(sender), only.end(sender));
        }
      }
      for (int i = 0; i < count; i++) {
        hearing[i].forget(band);
      }
    }
    seal();
  }

  /** Each part has counted ages from the latest time that it saw. */
  private void gather(int sender, Transposer[] hearing, int count) {
    long latest = 0;
    int total = 0;
    for (int i = 0; i < count; i++) {
      latest = Math.max(latest, hearing[i].latest(sender));
      total += hearing[i].end(sender) - hearing[i].start(sender);
    }
    gathered = total > gathered.length ? new long[2 * total] : gathered;
    int size = 0;
    for (int i = 0; i < count; i++) {
      long older = latest - hearing[i].latest(sender);
      for (int at = hearing[i].start(sender), end = hearing[i].end(sender); at < end; at++) {
        long hearer = hearing[i].hearers[at];
        long age = age(hearer) + older;
        if (age >>> AGE_BITS == 0) {
          gathered[size++] = hearer + (older << AGE_SHIFT);
        } else {
          frontier.omit(sender, latest - age, receiver(hearer), latest - age + lag(hearer));
        }
      }
    }
    if (size > 0) {
      write(sender, latest, gathered, 0, size);
    }
  }

  /** Takes the sender's hearers, and the latest of its times that they heard. */
  private void write(int sender, long latest, long[] hearers, int from, int to) {
    for (int i = latest > frontier.known(sender) ? from : to; i < to; i++) {
      long sentAt = latest - age(hearers[i]);
      frontier.noteIfUnread(sender, sentAt, sentAt + lag(hearers[i]));
    }
    if (to - from <= MAX_ROW) {
      writeRow(sender, latest, hearers, from, to);
      return;
    }
    // In no order, a search from a hub or in a long pass would mostly read what was sent too early.
    sortByAge(hearers, from, to, Math.max(0, latest - frontier.lastHeard(sender)));
    for (int first = 0; first < to - from; first += MAX_ROW) {
      writeRow(sender, latest, byAge, first, Math.min(to - from, first + MAX_ROW));
    }
  }

  /** Roughly, and the oldest first. Ages above the greatest count as that. */
  private void sortByAge(long[] hearers, int from, int to, long greatestAge) {
    int greatest = (int) Math.min(greatestAge, 1 << AGE_BITS);
    int buckets = BUCKETS_PER_ROW * ((to - from) / MAX_ROW);
    int shift = ReceiveRow.bits(greatest / buckets);
    int[] starts = new int[buckets + 1];
    for (int i = from; i < to; i++) {
      starts[(Math.max(0, greatest - (int) age(hearers[i])) >> shift) + 1]++;
    }
    for (int bucket = 1; bucket < buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    byAge = to - from > byAge.length ? new long[2 * (to - from)] : byAge;
    for (int i = from; i < to; i++) {
      byAge[starts[Math.max(0, greatest - (int) age(hearers[i])) >> shift]++] = hearers[i];
    }
  }

  private void writeRow(int sender, long latest, long[] words, int from, int to) {
    long all = 0;
    long last = Long.MAX_VALUE;
    for (int i = from; i < to; i++) {
      all |= words[i];
      long lead = words[i] - last;
      last += lead & (lead >> (Long.SIZE - 1));
    }
    long sentAt = latest - age(last);
    frontier.heard(sender, sentAt, receiver(last), sentAt + lag(last));
    // The times of a sender's rows must not fall.
    long time = frontier.lastHeard(sender);
    int otherBits = ReceiveRow.bits(receiver(all));
    int ageBits = ReceiveRow.bits(age(all) + time - latest);
    int width = otherBits + ageBits + ReceiveRow.bits(lag(all));
    if (width > Long.SIZE) {
      frontier.omit(sender, sentAt, receiver(last), sentAt + lag(last));
      return;
    }
    int at = ReceiveRow.begin(draft, sender, time, to - from, otherBits, ageBits, width);
    long[] out = draft.words;
    long open = out[at / Long.SIZE];
    for (int i = from; i < to; i++, at += width) {
      long age = age(words[i]) + time - latest;
      long entry = ReceiveRow.entry(receiver(words[i]), age, lag(words[i]), otherBits, ageBits);
      open = ReceiveRow.put(out, at, open, entry, width);
    }
    if (draft.size > Page.FULL_WORDS) {
      seal();
    }
  }

  private void seal() {
    if (draft.size > Page.HEADER_WORDS) {
      for (int section = Page.RECEIVES; section < Page.SECTIONS; section++) {
        Page.endSection(draft, section);
      }
      Rows.addReceives(Page.of(draft, 0).copyTo(lists.ring), lists, 0);
      draft.size = Page.HEADER_WORDS;
    }
  }
}
