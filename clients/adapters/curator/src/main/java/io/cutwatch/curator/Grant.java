package io.cutwatch.curator;

import io.cutwatch.probe.ownership.OwnedFlag;
import org.jspecify.annotations.Nullable;

/**
 * Names a hold by Curator's own lock or lease, which an application may wrap anew at each use.
 *
 * @param recipe compared by identity
 * @param thread the one that acquired a lock, or null for a lease
 */
record Grant(Object recipe, OwnedFlag flag, @Nullable Thread thread) {
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return other instanceof Grant grant && thread == grant.thread && isOfSameLock(grant);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isOfSameLock(Grant other) {
    return recipe == other.recipe && flag.equals(other.flag);
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(recipe) ^ System.identityHashCode(thread);
  }
}
