package io.cutwatch.grpc;

import org.jspecify.annotations.Nullable;

/**
 * A message of a stream with its stamp, as it was received.
 *
 * @param message null if the stamp was sent ahead of the next message
 */
record Envelope(byte[] stamp, @Nullable Object message) {}
