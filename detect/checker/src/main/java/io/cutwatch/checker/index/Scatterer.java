package io.cutwatch.checker.index;

import java.util.List;

/** Tells some of the senders who heard from them in one pass. No two have the same sender. */
final class Scatterer implements Runnable {
  private static final int GROUP_SENDERS = 1 << SortedReceives.GROUP_BITS;
  private static final int MAX_TOUCHED_WORDS = 64;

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
    for (int group = number; group < SortedReceives.groups(timelines); group += skimmers.size()) {
      int words = 0;
      for (Skimmer skimmer : skimmers) {
        words += skimmer.receives.end(group) - skimmer.receives.start(group);
      }
      if (words >= Hearers.WIDTH * GROUP_SENDERS) {
        touch(group * GROUP_SENDERS, Math.min(MAX_TOUCHED_WORDS, words / GROUP_SENDERS));
      }
      for (Skimmer skimmer : skimmers) {
        SortedReceives receives = skimmer.receives;
        frontier.heard(receives.words(), receives.start(group), receives.end(group));
      }
    }
  }

  /** First the windows and then their entries, so that the misses of each kind overlap. */
  private void touch(int firstSender, int wordsEach) {
    int end = Math.min(timelines, firstSender + GROUP_SENDERS);
    long sum = 0;
    for (int sender = firstSender; sender < end; sender++) {
      sum += frontier.hearers(sender).touch();
    }
    for (int sender = firstSender; sender < end; sender++) {
      sum += frontier.hearers(sender).touchAhead(wordsEach);
    }
    touched = sum;
  }
}
