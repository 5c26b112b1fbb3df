package io.cutwatch.wire;

/**
 * One end of an ordered, reliable connection, which closes by itself when the other end falls
 * silent. No call blocks or calls back.
 */
public interface Link {
  /** Queues a message, even before the link has opened. A closed link drops it. */
  void send(Message message);

  /**
   * False while much is queued. Senders of bulk data wait for it, which is all the flow control.
   */
  boolean isWritable();

  /** While false, the other end's messages pile up on its side. */
  void setReading(boolean reading);

  /** While true, what arrives may wait for the end of a {@link Loop#doze}. */
  default void setPatient(boolean patient) {}

  /** No message arrives after this, and {@link Handler#closed} follows. */
  void close();

  /** Who is at the other end. Ask only once a message has come. */
  default Bearer bearer() {
    return Bearer.ANYONE;
  }

  /** Hears from a link, on the one thread that runs its store or shipper. */
  interface Handler {
    /** May throw {@link MalformedException}, which closes the link. */
    void received(Message message);

    /** Called once, last, also if the link never opened. */
    void closed();
  }

  /** Makes links. */
  @FunctionalInterface
  interface Dialer {
    Link dial(Address address, Handler handler);
  }
}
