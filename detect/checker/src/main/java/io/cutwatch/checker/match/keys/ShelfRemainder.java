package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import org.agrona.collections.LongArrayList;

/**
 * A shelf's lowered tracks, to be walked many times, less those that earlier walks have dropped.
 */
public final class ShelfRemainder {
  /** Past so many that no walk would drop, it drops no more. */
  private static final int MAX_KEPT = 1_024;

  private final Tracks tracks;

  /** What is left of the list before {@link #unseen}. */
  private final LongArrayList kept = new LongArrayList();

  private long unseen;

  // Where the walk stands: among the kept, and then on the shelf.
  private int place;
  private long onShelf;

  public ShelfRemainder(Tracks tracks, long first) {
    this.tracks = tracks;
    unseen = first;
  }

  public ShelfRemainder copy() {
    var copy = new ShelfRemainder(tracks, unseen);
    kept.forEachOrderedLong(copy.kept::addLong);
    return copy;
  }

  /** Begins a walk. This and the next return NULL at its end. */
  public long first() {
    place = 0;
    onShelf = unseen;
    return next();
  }

  public long next() {
    if (place < kept.size()) {
      return kept.getLong(place++);
    }
    long track = onShelf;
    if (track != NULL) {
      onShelf = tracks.next(track);
      if (track == unseen && kept.size() < MAX_KEPT) {
        kept.addLong(track);
        place++;
        unseen = onShelf;
      }
    }
    return track;
  }

  /** For the track at which the walk stands. */
  public void drop(long track) {
    if (place > 0 && kept.getLong(place - 1) == track) {
      kept.removeAt(--place);
    }
  }
}
