package io.cutwatch.curator;

import org.jspecify.annotations.Nullable;

/**
 * Names a hold by Curator's own lock or lease, which an application may wrap anew at each use.
 *
 * @param recipe compared by identity
 * @param thread the one that the hold belongs to, or null if any may end it
 */
record Grant(Object recipe, HoldCounts.Key flag, @Nullable Thread thread) {
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof Grant grant
        && recipe == grant.recipe
        && thread == grant.thread
        && flag.equals(grant.flag);
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(recipe) ^ System.identityHashCode(thread);
  }
}
