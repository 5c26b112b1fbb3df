package io.cutwatch.ledger;

import io.cutwatch.model.Detection;
import io.cutwatch.model.Excerpt;
import io.cutwatch.wire.DetectionCodec;
import org.jspecify.annotations.Nullable;

/**
 * What a run keeps of a detection when its history is trimmed. The fields are a stored format.
 *
 * @param keptMicros when it was taken from the history
 * @param outcome what the verifier found then, in the words of its JSON
 * @param reason the verifier's
 * @param detection in the form of {@link DetectionCodec}, with the ends that were known by then
 * @param trimmedMicros the wall time up to which history had already been trimmed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Evidence(
    long sequence,
    long keptMicros,
    String outcome,
    String reason,
    String instance,
    byte[] detection,
    Excerpt excerpt,
    @Nullable Long trimmedMicros) {
  /** Decodes it anew at each call. */
  public Detection latest() {
    return DetectionCodec.decode(instance, detection);
  }
}
