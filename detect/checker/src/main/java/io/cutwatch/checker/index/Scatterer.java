package io.cutwatch.checker.index;

import java.util.List;

/** Tells some of the senders who heard from them in one pass. No two have the same sender. */
final class Scatterer implements Runnable {
  private static final int GROUP_SENDERS = 1 << ReceivesBySender.GROUP_BITS;

  private final Frontier frontier;
  private final int number;
  private List<Skimmer> skimmers = List.of();
  private int timelines;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  Scatterer(Frontier frontier, int number) {
    this.frontier = frontier;
    this.number = number;
  }

  /** There are as many scatterers as these skimmers. */
  void assign(List<Skimmer> finished, int timelineCount) {
    skimmers = finished;
    timelines = timelineCount;
  }

  @Override
  public void run() {
    for (int group = number; group < ReceivesBySender.groups(timelines); group += skimmers.size()) {
      int words = 0;
      for (Skimmer skimmer : skimmers) {
        words += skimmer.receives.size(group);
      }
      if (words >= Hearers.WIDTH * GROUP_SENDERS) {
        touch(group * GROUP_SENDERS);
      }
      for (Skimmer skimmer : skimmers) {
        ReceivesBySender receives = skimmer.receives;
        if (receives.size(group) > 0) {
          frontier.heard(receives.words(group), receives.size(group));
        }
      }
    }
  }

  /** First the windows and then their entries, so that the misses of each kind overlap. */
  private void touch(int firstSender) {
    int end = Math.min(timelines, firstSender + GROUP_SENDERS);
    long sum = 0;
    for (int sender = firstSender; sender < end; sender++) {
      sum += frontier.hearers(sender).end();
    }
    for (int sender = firstSender; sender < end; sender++) {
      sum += frontier.hearers(sender).touchAhead();
    }
    touched = sum;
  }
}
