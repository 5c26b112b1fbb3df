package io.cutwatch.wire;

/** The end of a link that dialled it. It lives for one connection; see {@link Redialer}. */
public abstract class DialledLink implements Link.Handler {
  public final Address address;

  protected final Link link;

  private boolean answered;
  private boolean closed;

  protected DialledLink(Link.Dialer dialer, Address address) {
    this.address = address;
    this.link = dialer.dial(address, this);
  }

  /** Call once the other end has said who it is, and will do. */
  protected final void markAnswered() {
    answered = true;
  }

  /** Lets go of all that lasts only as long as the connection. Called once. */
  protected abstract void ended();

  /** Whether the other end has answered, and the link has not closed since. */
  public final boolean isUp() {
    return answered && !closed;
  }

  final boolean wasAnswered() {
    return answered;
  }

  public final boolean isClosed() {
    return closed;
  }

  public final void close() {
    link.close();
    closed();
  }

  @Override
  public final void closed() {
    if (!closed) {
      closed = true;
      ended();
    }
  }
}
