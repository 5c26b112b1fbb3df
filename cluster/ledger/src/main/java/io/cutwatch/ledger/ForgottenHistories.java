package io.cutwatch.ledger;

import io.cutwatch.model.ForgottenIds;
import io.cutwatch.model.RunFacts.Listed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The latest histories that a run has forgotten. The fields are a stored format.
 *
 * @param batches oldest first. A word is an id, and then a few bits of its process's name
 * @param expired how many earlier batches there were
 */
public record ForgottenHistories(List<long[]> batches, long expired) {
  static final ForgottenHistories NONE = new ForgottenHistories(List.of(), 0);

  private static final int NAME_BITS = 15;

  ForgottenHistories and(List<Listed> batch) {
    List<long[]> all = new ArrayList<>(batches);
    all.add(batch.stream().mapToLong(ForgottenHistories::wordOf).sorted().toArray());
    int old = ForgottenIds.expired(all, words -> words.length);
    return new ForgottenHistories(List.copyOf(all.subList(old, all.size())), expired + old);
  }

  private static long wordOf(Listed history) {
    return history.history() << NAME_BITS | (history.process().hashCode() & ((1 << NAME_BITS) - 1));
  }

  public boolean has(long history) {
    for (long[] batch : batches) {
      int found = Arrays.binarySearch(batch, history << NAME_BITS);
      int next = found >= 0 ? found : -1 - found;
      if (next < batch.length && batch[next] >>> NAME_BITS == history) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has the id of one of these, but is of another process. */
  boolean collidesWith(Listed history) {
    return has(history.history())
        && batches.stream().allMatch(batch -> Arrays.binarySearch(batch, wordOf(history)) < 0);
  }

  /** How many batches there have ever been. */
  public long count() {
    return expired + batches.size();
  }

  /** Whether a store that last heard of so many batches may have histories that nobody knows. */
  public boolean haveOutrun(long heardOf) {
    return expired > 0 && heardOf <= expired;
  }
}
