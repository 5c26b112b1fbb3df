package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Timeline;
import java.util.List;

/** Goes through the tracks of one flag, on some processes, that may overlap the newcomer. */
public final class TrackCursor {
  private final KeyIndex index;
  private final int flag;
  private final List<Timeline> processes;
  private int nextProcess;
  private long track = NULL;
  private long lowered = NULL;

  public TrackCursor(KeyIndex index, int flag, List<Timeline> processes) {
    this.index = index;
    this.flag = flag;
    this.processes = processes;
  }

  public boolean hasNext() {
    return track != NULL || lowered != NULL || nextProcess < processes.size();
  }

  /** A track, or NULL if this step found none. */
  public long next() {
    Tracks tracks = index.tracks();
    long found = track;
    if (found != NULL && index.newcomer().mayOverlap(found)) {
      track = tracks.next(found);
      return found;
    }
    track = lowered;
    lowered = NULL;
    if (track == NULL && nextProcess < processes.size()) {
      Timeline process = processes.get(nextProcess++);
      track = tracks.firstUp(process, flag);
      lowered = tracks.lastLowered(process, flag);
    }
    return NULL;
  }
}
