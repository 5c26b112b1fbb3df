package io.cutwatch.checker.index;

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
    for (int group = number;
        group < ReceivesBySender.groups(timelines);
        group += decodeTasks.size()) {
      for (DecodeTask decodeTask : decodeTasks) {
        ReceivesBySender receives = decodeTask.receives;
        if (receives.size(group) > 0) {
          frontier.heard(receives.words(group), receives.size(group));
        }
      }
    }
  }
}
