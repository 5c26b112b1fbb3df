package io.cutwatch.ledger;

import io.cutwatch.model.ForgottenIds;
import io.cutwatch.wire.IdClaim;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The latest histories that a run has forgotten. The fields are a stored format.
 *
 * @param batches oldest first
 * @param expired how many earlier batches there were
 */
public record ForgottenHistories(List<Batch> batches, long expired) {
  static final ForgottenHistories NONE = new ForgottenHistories(List.of(), 0);

  /** Sorted ids, and the {@link IdClaim#fingerprint} of each. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Batch(long[] ids, long[] fingerprints) {}

  ForgottenHistories and(List<Long> histories, LongUnaryOperator fingerprints) {
    long[] ids = histories.stream().mapToLong(Long::longValue).sorted().toArray();
    List<Batch> all = new ArrayList<>(batches);
    all.add(new Batch(ids, Arrays.stream(ids).map(fingerprints).toArray()));
    int old = ForgottenIds.expired(all, batch -> batch.ids.length);
    return new ForgottenHistories(List.copyOf(all.subList(old, all.size())), expired + old);
  }

  public boolean has(long history) {
    for (Batch batch : batches) {
      if (Arrays.binarySearch(batch.ids, history) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Whether it is a late repeat of the claim of one of these. */
  boolean hasMade(IdClaim claim) {
    for (Batch batch : batches) {
      int at = Arrays.binarySearch(batch.ids, claim.history());
      if (at >= 0 && batch.fingerprints[at] == claim.fingerprint()) {
        return true;
      }
    }
    return false;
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
