package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.TrackCursor;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds an atom's key to each that some of these processes held while the newcomer may have. */
final class KeyChoice implements Choice {
  /** Further keys are tried once for each holder, which only proposes an instance again. */
  private static final int MAX_REMEMBERED = 1024;

  private final KeyIndex index;
  private final Binding binding;
  private final Atom atom;
  private final TrackCursor trackCursor;

  /** Null for a single process, which has each key once. */
  private final @Nullable Set<String> tried;

  KeyChoice(KeyIndex index, Binding binding, Atom atom, List<Timeline> processes) {
    this.index = index;
    this.binding = binding;
    this.atom = atom;
    trackCursor = new TrackCursor(index, atom.flag(), processes);
    tried = processes.size() > 1 ? new HashSet<>() : null;
  }

  @Override
  public Step next() {
    if (!trackCursor.hasNext()) {
      return Step.FINISHED;
    }
    long track = trackCursor.next();
    if (track == NULL) {
      return Step.BUSY;
    }
    String key = index.keyOf(track);
    boolean fresh =
        tried == null || (tried.size() < MAX_REMEMBERED ? tried.add(key) : !tried.contains(key));
    return fresh && binding.bindText(atom.keyVariable(), key) ? Step.CHOSEN : Step.BUSY;
  }
}
