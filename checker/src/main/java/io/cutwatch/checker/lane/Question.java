package io.cutwatch.checker.lane;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Translation;
import io.cutwatch.checker.letters.Topic;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/** One question of some {@link Topic}, and what to do with its answer. */
final class Question {
  interface Reader {
    void read(Loader answer, Translation translation);
  }

  final Timeline timeline;
  final Reader reader;
  private final long needed;
  private final long[] arguments;
  int attempt;

  /**
   * A node that has read less of the history than the lane knows of, up to the time that matters,
   * will not answer. So an answer is never more out of date than the lane.
   */
  Question(Timeline timeline, long matters, Reader reader, long... arguments) {
    this.timeline = timeline;
    this.reader = reader;
    this.arguments = arguments;
    needed = Math.min(matters, timeline.known());
  }

  void write(Saver out, long base) {
    out.put(timeline.history()).put(needed - base);
    for (int i = 0; i < Topic.ARGUMENTS; i++) {
      out.put(i < arguments.length ? arguments[i] : 0);
    }
  }
}
