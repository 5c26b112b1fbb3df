package io.cutwatch.checker.index;

import java.util.List;

/** Tells some of the senders who heard from them in one pass. No two have the same sender. */
final class Scatterer implements Runnable {
  private final Frontier frontier;
  private final int number;
  private List<Skimmer> skimmers = List.of();
  private int timelines;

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
      for (Skimmer skimmer : skimmers) {
        ReceivesBySender receives = skimmer.receives;
        if (receives.size(group) > 0) {
          frontier.heard(receives.words(group), receives.size(group));
        }
      }
    }
  }
}
