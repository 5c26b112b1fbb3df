package io.cutwatch.checker.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Copies one task's pages to the ring of a {@link PageLog}, and sorts their receives by sender for
 * the {@link TransposeTask}s. It counts them as the pages come, and at the end puts each in its
 * place.
 *
 * <pre>
 * hearer:  how long before the sender's latest time it was sent, lag, receiver
 * </pre>
 */
final class Transposer {
  private static final int RECEIVER_BITS = ReceiveRow.bits(PackedPoint.MAX_TIMELINES - 1);
  private static final int LAG_BITS = 24;
  static final int AGE_SHIFT = RECEIVER_BITS + LAG_BITS;
  static final int AGE_BITS = Long.SIZE - 1 - AGE_SHIFT;

  /** Those of the present pass. */
  private final List<Page> pages = new ArrayList<>();

  private final PageLog log;

  /**
   * For each sender, its latest time in the pass; then how many receives it has, and later where
   * its hearers start and end.
   */
  private long[] senders = {};

  private boolean[] heardBands = {};
  long[] hearers = {};

  /** The {@link PackedPoint} words of both ends of each message that fits no hearer. */
  private final LongArrayList misfits = new LongArrayList();

  Transposer(PageLog log) {
    this.log = log;
  }

  void add(Page encoded) {
    Page page = encoded.copyTo(log.ring);
    pages.add(page);
    for (int at = page.start(Page.RECEIVES), end = page.end(Page.RECEIVES); at < end; ) {
      var row = new ReceiveRow(page.words, at);
      if (row.othersBelow() > Band.TIMELINES * heardBands.length) {
        heardBands = Arrays.copyOf(heardBands, Math.max(1, row.othersBelow() / Band.TIMELINES));
        senders = Arrays.copyOf(senders, 2 * Band.TIMELINES * heardBands.length);
      }
      long[] of = senders;
      boolean[] bands = heardBands;
      for (int i = 0, count = row.count(); i < count; i++) {
        long entry = row.entry(i);
        int sender = row.other(entry);
        long sentAt = row.time(entry) - row.lag(entry);
        // With a mask for a branch, since the comparison goes both ways at random.
        long lead = of[2 * sender] - sentAt;
        of[2 * sender] = sentAt + (lead & ~(lead >> (Long.SIZE - 1)));
        of[2 * sender + 1]++;
        bands[sender >> Band.SLOT_BITS] = true;
      }

      at = row.end();
    }
  }

  static List<Page> pagesOf(List<Transposer> parts) {
    List<Page> all = new ArrayList<>();
    parts.forEach(part -> all.addAll(part.pages));
    return all;
  }

  /** Shows the pages to the log's readers, none of which may run. */
  void listPages() {
    for (Page page : pages) {
      log.rows.list(page);
      log.landmarks.heard(page);
    }
    pages.clear();
  }

  /** Call once the task has added all its pages. */
  void sort() {
    int total = 0;
    for (int band = 0; band < heardBands.length; band++) {
      total = heardBands[band] ? place(band * Band.TIMELINES, total) : total;
    }
    if (total > hearers.length || total < hearers.length / 1024) {
      hearers = new long[total + total / 2];
    }
    pages.forEach(this::scatter);
  }

  private int place(int first, int start) {
    long next = start;
    for (int sender = first; sender < first + Band.TIMELINES; sender++) {
      long count = senders[2 * sender + 1];
      senders[2 * sender + 1] = next << Integer.SIZE | next;
      next += count;
    }
    return (int) next;
  }

  private void scatter(Page page) {
    long[] of = senders;
    long[] out = hearers;
    for (int at = page.start(Page.RECEIVES), end = page.end(Page.RECEIVES); at < end; ) {
      var row = new ReceiveRow(page.words, at);
      int receiver = row.timeline();
      for (int i = 0, count = row.count(); i < count; i++) {
        long entry = row.entry(i);
        int sender = row.other(entry);
        long lag = row.lag(entry);
        long sentAt = row.time(entry) - lag;
        long age = of[2 * sender] - sentAt;
        if ((lag >>> LAG_BITS | age >>> AGE_BITS) == 0) {
          out[(int) of[2 * sender + 1]++] = age << AGE_SHIFT | lag << RECEIVER_BITS | receiver;
        } else {
          misfits.addLong(PackedPoint.of(sender, sentAt));
          misfits.addLong(PackedPoint.of(receiver, sentAt + lag));
        }
      }
      at = row.end();
    }
  }

  /** Call while no task runs. */
  void omitMisfits(Frontier frontier) {
    for (int i = 0; i < misfits.size(); i += 2) {
      long sent = misfits.getLong(i);
      long received = misfits.getLong(i + 1);
      frontier.omit(
          PackedPoint.timeline(sent),
          PackedPoint.time(sent),
          PackedPoint.timeline(received),
          PackedPoint.time(received));
    }
    misfits.clear();
  }

  static long age(long hearer) {
    return hearer >>> AGE_SHIFT;
  }

  static long lag(long hearer) {
    return hearer >>> RECEIVER_BITS & ((1 << LAG_BITS) - 1);
  }

  static int receiver(long hearer) {
    return (int) hearer & ((1 << RECEIVER_BITS) - 1);
  }

  boolean hasHeard(int band) {
    return band < heardBands.length && heardBands[band];
  }

  /** This and the next two are for a sender in a band that it {@link #hasHeard}. */
  long latest(int sender) {
    return senders[2 * sender];
  }

  int start(int sender) {
    return (int) (senders[2 * sender + 1] >>> Integer.SIZE);
  }

  int end(int sender) {
    return (int) senders[2 * sender + 1];
  }

  /** Tasks may call this at once, for different bands. */
  void forget(int band) {
    heardBands[band] = false;
    Arrays.fill(senders, 2 * Band.TIMELINES * band, 2 * Band.TIMELINES * (band + 1), 0);
  }
}
