package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.MessagesBySender.PARTITIONS;
import static io.cutwatch.checker.index.MessagesBySender.PARTITION_BITS;
import static io.cutwatch.checker.index.MessagesBySender.RECEIVED;
import static io.cutwatch.checker.index.MessagesBySender.SENT;
import static io.cutwatch.checker.index.MessagesBySender.WORDS;

import java.util.Arrays;
import java.util.List;

/**
 * Sorts some partitions of a pass's {@link MessagesBySender}, and writes who heard from each sender
 * as {@link ReceiveRow}s. No two tasks have the same partition.
 *
 * <pre>
 * hearer:  how long before the sender's latest time it was sent, lag, receiver
 * </pre>
 */
final class TransposeTask implements Runnable {
  private static final int MAX_ROW = 48;

  /** A sender with several rows has its receives sorted into about so many buckets for each. */
  private static final int BUCKETS_PER_ROW = 16;

  private static final int RECEIVER_BITS = ReceiveRow.bits(PackedPoint.MAX_TIMELINES - 1);
  private static final int LAG_BITS = 24;
  private static final int AGE_SHIFT = RECEIVER_BITS + LAG_BITS;
  private static final int AGE_BITS = Long.SIZE - 1 - AGE_SHIFT;
  private static final int SIGN = Long.SIZE - 1;

  private final Frontier frontier;
  private final RowLists lists;
  private final int number;
  private final PageWriter page = new PageWriter(RowLists.PLACE);
  private List<MessagesBySender> parts = List.of();

  /**
   * For each sender of the partition, by its {@link #indexOf index}: its latest time in the pass;
   * then how many messages it has, and later where its hearers start and end.
   */
  private long[] senders = {};

  private long[] hearers = {};
  private long[] byAge = {};
  private int[] bucketStarts = {};

  TransposeTask(Frontier frontier, RowLists lists, int number) {
    this.frontier = frontier;
    this.lists = lists;
    this.number = number;
  }

  /** There are as many tasks as parts. */
  void assign(List<MessagesBySender> read, int timelines) {
    parts = read;
    int length = 2 * Band.TIMELINES * (bandOf(timelines) + 1);
    senders = length > senders.length ? new long[length] : senders;
  }

  /** Among the bands of its partition, which are at most 64. */
  private static int bandOf(int sender) {
    return sender >> (Band.SLOT_BITS + PARTITION_BITS);
  }

  private static int indexOf(int sender) {
    return 2 * (bandOf(sender) << Band.SLOT_BITS | Band.slotOf(sender));
  }

  private static long age(long hearer) {
    return hearer >>> AGE_SHIFT;
  }

  private static long lag(long hearer) {
    return hearer >>> RECEIVER_BITS & ((1 << LAG_BITS) - 1);
  }

  private static int receiver(long hearer) {
    return (int) hearer & ((1 << RECEIVER_BITS) - 1);
  }

  @Override
  public void run() {
    for (int partition = number; partition < PARTITIONS; partition += parts.size()) {
      transpose(partition);
    }
    page.seal(lists.ring);
    page.listIn(lists, 0);
  }

  private void transpose(int partition) {
    long bands = 0;
    for (int i = 0; i < parts.size(); i++) {
      bands |= count(parts.get(i).words(partition), parts.get(i).size(partition));
    }
    int total = 0;
    for (long left = bands; left != 0; left &= left - 1) {
      total = place(Long.numberOfTrailingZeros(left), total);
    }
    hearers = total > hearers.length ? new long[total + total / 2] : hearers;
    for (int i = 0; i < parts.size(); i++) {
      scatter(parts.get(i).words(partition), parts.get(i).size(partition));
    }
    for (long left = bands; left != 0; left &= left - 1) {
      writeBand((Long.numberOfTrailingZeros(left) << PARTITION_BITS | partition) << Band.SLOT_BITS);
    }
  }

  /** Returns a bit for each band that was heard. */
  private long count(long[] messages, int length) {
    long[] of = senders;
    long bands = 0;
    for (int at = 0; at < length; at += WORDS) {
      int sender = PackedPoint.timeline(messages[at + SENT]);
      long sentAt = PackedPoint.time(messages[at + SENT]);
      int index = indexOf(sender);
      // With a mask for a branch, since the comparison goes both ways at random.
      long lead = of[index] - sentAt;
      of[index] = sentAt + (lead & ~(lead >> SIGN));
      of[index + 1]++;
      bands |= 1L << bandOf(sender);
    }
    return bands;
  }

  private int place(int band, int start) {
    long next = start;
    for (int slot = band * Band.TIMELINES; slot < (band + 1) * Band.TIMELINES; slot++) {
      long count = senders[2 * slot + 1];
      senders[2 * slot + 1] = next << Integer.SIZE | next;
      next += count;
    }
    return (int) next;
  }

  /** It omits a message that fits no hearer. */
  private void scatter(long[] messages, int length) {
    for (int at = scatterWhileFit(messages, 0, length); at < length; ) {
      frontier.omit(
          PackedPoint.timeline(messages[at + SENT]),
          PackedPoint.time(messages[at + SENT]),
          PackedPoint.timeline(messages[at + RECEIVED]),
          PackedPoint.time(messages[at + RECEIVED]));
      at = scatterWhileFit(messages, at + WORDS, length);
    }
  }

  private int scatterWhileFit(long[] messages, int from, int length) {
    long[] of = senders;
    long[] out = hearers;
    int at = from;
    for (; at < length; at += WORDS) {
      long received = messages[at + RECEIVED];
      long sentAt = PackedPoint.time(messages[at + SENT]);
      int index = indexOf(PackedPoint.timeline(messages[at + SENT]));
      long lag = PackedPoint.time(received) - sentAt;
      long age = of[index] - sentAt;
      if ((lag >>> LAG_BITS | age >>> AGE_BITS) != 0) {
        break;
      }
      out[(int) of[index + 1]++] =
          age << AGE_SHIFT | lag << RECEIVER_BITS | PackedPoint.timeline(received);
    }
    return at;
  }

  private void writeBand(int first) {
    int firstIndex = indexOf(first);
    long heard = 0;
    for (int slot = 0; slot < Band.TIMELINES; slot++) {
      long extent = senders[firstIndex + 2 * slot + 1];
      heard |= ((extent >>> Integer.SIZE) - (int) extent) >>> SIGN << slot;
    }
    for (; heard != 0; heard &= heard - 1) {
      int slot = Long.numberOfTrailingZeros(heard);
      long extent = senders[firstIndex + 2 * slot + 1];
      write(
          first + slot,
          senders[firstIndex + 2 * slot],
          (int) (extent >>> Integer.SIZE),
          (int) extent);
    }
    Arrays.fill(senders, firstIndex, firstIndex + 2 * Band.TIMELINES, 0);
  }

  /** Takes the sender's hearers, and the latest of its times that they heard. */
  private void write(int sender, long latest, int from, int to) {
    if (latest > frontier.known(sender)) {
      noteUnread(sender, latest, from, to);
    }
    if (to - from <= MAX_ROW) {
      writeRow(sender, latest, hearers, from, to);
      return;
    }
    // In no order, a search from a hub or in a long pass would mostly read what was sent too early.
    sortByAge(from, to, Math.max(0, latest - frontier.lastHeard(sender)));
    for (int first = 0; first < to - from; first += MAX_ROW) {
      writeRow(sender, latest, byAge, first, Math.min(to - from, first + MAX_ROW));
    }
  }

  /** Tells the frontier of the first receive of what the sender sent after its known time. */
  private void noteUnread(int sender, long latest, int from, int to) {
    long unreadAges = latest - frontier.known(sender);
    long none = 1 << LAG_BITS;
    long first = none;
    for (int i = from; i < to; i++) {
      long lead = lag(hearers[i]) - age(hearers[i]) - first;
      first += lead & ((lead & (age(hearers[i]) - unreadAges)) >> SIGN);
    }
    if (first != none) {
      frontier.noteIfUnread(sender, latest, latest + first);
    }
  }

  /** Roughly, and the oldest first. Ages above the greatest count as that. */
  private void sortByAge(int from, int to, long greatestAge) {
    int greatest = (int) Math.min(greatestAge, 1 << AGE_BITS);
    int buckets = BUCKETS_PER_ROW * ((to - from) / MAX_ROW);
    int shift = ReceiveRow.bits(greatest / buckets);
    if (to - from > byAge.length) {
      byAge = new long[2 * (to - from)];
      bucketStarts = new int[byAge.length];
    }
    int[] starts = bucketStarts;
    long[] in = hearers;
    long[] out = byAge;
    Arrays.fill(starts, 0, buckets + 1, 0);
    for (int i = from; i < to; i++) {
      starts[(Math.max(0, greatest - (int) age(in[i])) >> shift) + 1]++;
    }
    for (int bucket = 1; bucket < buckets; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    for (int i = from; i < to; i++) {
      out[starts[Math.max(0, greatest - (int) age(in[i])) >> shift]++] = in[i];
    }
  }

  private void writeRow(int sender, long latest, long[] words, int from, int to) {
    long all = 0;
    long last = Long.MAX_VALUE;
    for (int i = from; i < to; i++) {
      all |= words[i];
      long lead = words[i] - last;
      last += lead & (lead >> SIGN);
    }
    long sentAt = latest - age(last);
    frontier.heard(sender, sentAt, receiver(last), sentAt + lag(last));
    int otherBits = ReceiveRow.bits(receiver(all));
    int ageBits = ReceiveRow.bits(age(all));
    int width = otherBits + ageBits + ReceiveRow.bits(lag(all));
    int at = ReceiveRow.begin(page.draft, latest, to - from, otherBits, ageBits, width);
    // The times in a sender's list must not fall.
    page.noteRow(sender, frontier.lastHeard(sender), at, to - from);
    pack(words, from, to, ReceiveRow.firstBit(at), otherBits, ageBits, width);
    if (page.isFull()) {
      page.seal(lists.ring);
    }
  }

  private void pack(
      long[] words, int from, int to, int firstBit, int otherBits, int ageBits, int width) {
    long[] out = page.draft.words;
    long open = 0;
    int bit = firstBit;
    for (int i = from; i < to; i++, bit += width) {
      long word = words[i];
      long entry = ReceiveRow.entry(receiver(word), age(word), lag(word), otherBits, ageBits);
      open = ReceiveRow.put(out, bit, open, entry, width);
    }
    ReceiveRow.end(out, bit, open);
  }
}
