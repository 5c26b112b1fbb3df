package io.cutwatch.ledger;

import io.cutwatch.model.Detection;
import io.cutwatch.wire.DetectionCodec;

/**
 * A committed detection, as it is stored.
 *
 * @param sequence its place among the run's detections: 1, 2, 3 and so on, alike on every node
 * @param watchId the id of the arming that it was found for
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RecordedDetection(long sequence, long watchId, String instance, byte[] bytes) {
  /** Decodes it anew at each call. */
  public Detection detection() {
    return DetectionCodec.decode(instance, bytes);
  }
}
