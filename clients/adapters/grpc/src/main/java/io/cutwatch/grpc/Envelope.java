package io.cutwatch.grpc;

/** A message of a stream with its stamp. It is sent only to a peer that has said it can open it. */
record Envelope(byte[] stamp, Object message) {}
