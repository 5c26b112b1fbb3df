package io.cutwatch.model;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A watch's gaps: those of its run, and then its own. A run may have a gap for each process, so all
 * watches refer to one list of those, and none has a copy.
 */
public final class GapList extends AbstractList<Gap> implements RandomAccess {
  private final List<Gap> shared;
  private final int sharedCount;
  private final List<Gap> own;

  private GapList(List<Gap> shared, int sharedCount, List<Gap> own) {
    this.shared = shared;
    this.sharedCount = sharedCount;
    this.own = own;
  }

  private static GapList of(List<Gap> gaps) {
    return gaps instanceof GapList list ? list : new GapList(gaps, gaps.size(), List.of());
  }

  /** The gaps of {@code start}, which must never change, and then some more. */
  public static List<Gap> join(List<Gap> start, Collection<Gap> more) {
    return join(start, start.size(), more);
  }

  /** The same with only the first {@code count} gaps of {@code start}. */
  public static List<Gap> join(List<Gap> start, int count, Collection<Gap> more) {
    GapList first = of(start);
    int sharedCount = Math.min(count, first.sharedCount);
    List<Gap> own = new ArrayList<>(first.own.subList(0, count - sharedCount));
    own.addAll(more);
    // Later lists start as this one does, so the larger part is the one to share.
    if (own.size() > sharedCount) {
      own.addAll(0, first.shared.subList(0, sharedCount));
      return of(List.copyOf(own));
    }
    return new GapList(first.shared, sharedCount, List.copyOf(own));
  }

  /** The first list, and then each gap of the others that it lacks, once. */
  public static List<Gap> union(List<List<Gap>> lists) {
    List<Gap> first = lists.get(0);
    Set<Gap> more = new LinkedHashSet<>();
    for (List<Gap> other : lists) {
      more.addAll(other.subList(commonStart(first, other), other.size()));
    }
    if (more.isEmpty()) {
      return first;
    }
    first.forEach(more::remove);
    return join(first, more);
  }

  /** How many gaps at their start the two lists have in common. */
  public static int commonStart(List<Gap> one, List<Gap> other) {
    int count = of(one).sharedWith(of(other));
    while (count < Math.min(one.size(), other.size()) && one.get(count).equals(other.get(count))) {
      count++;
    }
    return count;
  }

  @SuppressWarnings("ReferenceEquality") // The point is not to compare the gaps.
  private int sharedWith(GapList other) {
    return shared == other.shared ? Math.min(sharedCount, other.sharedCount) : 0;
  }

  @Override
  public Gap get(int index) {
    return index < sharedCount ? shared.get(index) : own.get(index - sharedCount);
  }

  @Override
  public int size() {
    return sharedCount + own.size();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GapList list
        ? size() == list.size() && commonStart(this, list) == size()
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
