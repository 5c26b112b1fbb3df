package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.cutwatch.model.Detection;

/**
 * A detection that the ledger has committed.
 *
 * @param sequence its place among the run's detections, from 1; the same on every node
 */
public record Reported(long sequence, @JsonUnwrapped Detection detection) {}
