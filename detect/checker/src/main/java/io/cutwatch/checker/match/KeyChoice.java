package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Timeline;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds an atom's key to each that some of these processes held while the newcomer may have. */
final class KeyChoice implements Choice {
  private final KeyIndex index;
  private final Binding binding;
  private final Atom atom;
  private final Iterator<Timeline> processes;

  /** Null for a single process, which has each key once. */
  private final @Nullable Set<String> tried;

  private long track = NULL;
  private long lowered = NULL;

  KeyChoice(KeyIndex index, Binding binding, Atom atom, List<Timeline> processes) {
    this.index = index;
    this.binding = binding;
    this.atom = atom;
    this.processes = processes.iterator();
    tried = processes.size() > 1 ? new HashSet<>() : null;
  }

  @Override
  public Step next() {
    Tracks tracks = index.tracks();
    if (track != NULL && index.newcomer().mayOverlap(track)) {
      String key = index.keyOf(track);
      track = tracks.next(track);
      boolean fresh = tried == null || tried.add(key);
      return fresh && binding.bindText(atom.keyVariable(), key) ? Step.CHOSEN : Step.BUSY;
    }
    track = lowered;
    lowered = NULL;
    if (track == NULL) {
      if (!processes.hasNext()) {
        return Step.FINISHED;
      }
      Timeline process = processes.next();
      track = tracks.firstUp(process, atom.flag());
      lowered = tracks.lastLowered(process, atom.flag());
    }
    return Step.BUSY;
  }
}
