package io.cutwatch.wire;

/**
 * A history's claim to its id, which its probe drew at random. The fields are a stored format.
 *
 * @param fingerprint the same for all of the history's life, and another for any other history
 */
public record IdClaim(long history, String process, long fingerprint) {}
