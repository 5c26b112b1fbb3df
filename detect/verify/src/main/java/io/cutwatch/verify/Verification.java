package io.cutwatch.verify;

/**
 * The result of rechecking one detection.
 *
 * @param reason in plain words: what was confirmed, or what stands in the way
 */
public record Verification(Outcome outcome, String reason) {
  /** What the stored histories say of a detection. */
  public enum Outcome {
    /** The histories prove the detection. */
    VERIFIED,
    /** The histories contradict the detection. */
    REFUTED,
    /** Something that the proof needs is missing from them. */
    UNPROVEN
  }
}
