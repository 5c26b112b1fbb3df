package io.cutwatch.ledger;

import io.cutwatch.model.Detection;

/**
 * A committed detection.
 *
 * @param sequence its place among the run's detections: 1, 2, 3 and so on, alike on every node
 * @param watchId the id of the arming that it was found for
 */
public record RecordedDetection(long sequence, long watchId, Detection detection) {}
