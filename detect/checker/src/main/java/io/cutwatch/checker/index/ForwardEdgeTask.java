package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.ReceivesBySender.SLICES;

import java.util.List;

/** Tells some of the senders who heard from them in one pass. No two have the same sender. */
final class ForwardEdgeTask implements Runnable {
  private final Frontier frontier;
  private final int number;
  private List<DecodeTask> decodeTasks = List.of();
  private int timelines;

  ForwardEdgeTask(Frontier frontier, int number) {
    this.frontier = frontier;
    this.number = number;
  }

  /** There are as many edge tasks as these decode tasks. */
  void assign(List<DecodeTask> finished, int timelineCount) {
    decodeTasks = finished;
    timelines = timelineCount;
  }

  @Override
  public void run() {
    int bins = ReceivesBySender.bins(timelines);
    for (int first = number * SLICES; first < bins; first += decodeTasks.size() * SLICES) {
      for (int bin = first; bin < first + SLICES; bin++) {
        tell(bin);
      }
    }
  }

  private void tell(int bin) {
    for (int i = 0; i < decodeTasks.size(); i++) {
      ReceivesBySender receives = decodeTasks.get(i).receives;
      if (receives.size(bin) > 0) {
        frontier.heard(receives.words(bin), receives.size(bin));
      }
    }
  }
}
