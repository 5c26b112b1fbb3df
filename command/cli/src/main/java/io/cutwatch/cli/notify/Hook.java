package io.cutwatch.cli.notify;

import java.io.IOException;

/** What is told of each detection. */
public interface Hook {
  /**
   * Hands over one detection, as a line of JSON.
   *
   * @throws IOException if it may not have been taken
   */
  void deliver(byte[] json) throws IOException, InterruptedException;
}
