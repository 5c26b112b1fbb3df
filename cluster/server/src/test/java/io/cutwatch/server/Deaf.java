package io.cutwatch.server;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;

/** For a link on which a test only sends. */
final class Deaf implements Link.Handler {
  @Override
  public void received(Message message) {}

  @Override
  public void closed() {}
}
