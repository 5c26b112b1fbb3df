package io.cutwatch.grpc;

/** When the messages of a channel's streams carry their stamps in envelopes. */
public enum Envelopes {
  /**
   * Only towards a peer that is known to open them, and only where no limit on size can be passed.
   * Any other message, and a half-close, is a doubt at a receiver on another host.
   */
  WHERE_SAFE,

  /**
   * On every message, and a half-close may follow one more message that holds its stamp. Choose
   * this only if every server of the channel has the adapter, asks for requests until their end,
   * and leaves room for an envelope under each limit on size.
   */
  ALWAYS
}
