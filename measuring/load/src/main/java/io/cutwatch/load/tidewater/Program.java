package io.cutwatch.load.tidewater;

/** What a process does on the in-memory transport. One thread makes all calls. */
public interface Program {
  /** The message's stamp has been accepted. */
  void receive(Message message);

  /** Called after each tick's messages, with the time since the service began. */
  void tick(long nowMicros);

  default long tickMicros() {
    return 10_000;
  }
}
