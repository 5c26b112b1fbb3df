package io.cutwatch.load.tidewater;

/** Sends a message that carries one number. */
public interface Sender {
  void send(int to, Kind kind, int subject);
}
