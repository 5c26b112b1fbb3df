package io.cutwatch.grpc;

/**
 * Which steps of a stream of requests may have their stamps in a message of their own, just ahead
 * of them. Unlike a notice, that needs no new call, which a graceful shutdown would refuse. A
 * server says this as it agrees to envelopes.
 */
enum StampsAhead {
  /** Servers of 0.3.0 and before, which only echo the question. */
  NONE,
  /** A half-close would wait behind its stamp, if the handler asked for no further request. */
  OF_REQUESTS,
  OF_EVERY_STEP;

  @SuppressWarnings("EnumOrdinal")
  Notice inAnswerTo(Notice question) {
    return new Notice(question.kind(), question.call(), 0, new byte[] {(byte) ordinal()});
  }

  @SuppressWarnings("EnumOrdinal")
  static StampsAhead in(Notice answer) {
    int code = answer.stamp().length == 0 ? 0 : Byte.toUnsignedInt(answer.stamp()[0]);
    return values()[Math.min(code, OF_EVERY_STEP.ordinal())];
  }
}
