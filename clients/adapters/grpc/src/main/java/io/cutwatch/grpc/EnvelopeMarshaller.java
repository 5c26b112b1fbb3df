package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.MethodDescriptor.ReflectableMarshaller;
import io.grpc.Status;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes and opens {@link Envelope}s, and accepts their stamps. Any other message passes through.
 *
 * <p>A server's own interceptors lie between the adapter and this marshaller. They are to see the
 * program's messages, so what goes with a message is handed over in the thread. If one of them
 * moves a message to another thread, that is a doubt.
 */
class EnvelopeMarshaller<T> implements Marshaller<Object> {
  /** In place of a message, where a stamp travels alone. */
  static final Object NO_MESSAGE = new Object();

  private static final ThreadLocal<@Nullable Outgoing> SENDING = new ThreadLocal<>();
  private static final ThreadLocal<@Nullable Opened> OPENED = new ThreadLocal<>();

  final Marshaller<T> contents;
  private final Probe probe;

  /**
   * @param id under which the stamp goes on the board, if the message goes bare
   * @param mayGrow the envelope may make a message of any size longer
   * @param peerOpensIt asked each time that gRPC marshals the message, as it does for each attempt
   */
  record Outgoing(
      Object message, byte[] stamp, long id, boolean mayGrow, BooleanSupplier peerOpensIt) {}

  private record Opened(Object message) {}

  private EnvelopeMarshaller(Marshaller<T> contents, Probe probe) {
    this.contents = contents;
    this.probe = probe;
  }

  /** The same method, able to carry envelopes. */
  static MethodDescriptor<Object, Object> around(MethodDescriptor<?, ?> method, Probe probe) {
    return method.toBuilder(
            around(method.getRequestMarshaller(), probe),
            around(method.getResponseMarshaller(), probe))
        .build();
  }

  /** The result tells tools as much about its messages' type as {@code contents} does. */
  private static <T> Marshaller<Object> around(Marshaller<T> contents, Probe probe) {
    if (contents instanceof PrototypeMarshaller) {
      return new WithPrototype<>(contents, probe);
    }
    return contents instanceof ReflectableMarshaller
        ? new WithClass<>(contents, probe)
        : new EnvelopeMarshaller<>(contents, probe);
  }

  /** Encloses the message if this thread marshals it in {@code send}. */
  static void enclosing(Outgoing outgoing, Runnable send) {
    SENDING.set(outgoing);
    try {
      send.run();
    } finally {
      SENDING.set(null);
    }
  }

  /** Whether the message that this thread has just parsed had a stamp, which is then accepted. */
  @SuppressWarnings("ReferenceEquality")
  static boolean wasStamped(Object message) {
    Opened opened = OPENED.get();
    OPENED.set(null);
    return opened != null && opened.message() == message;
  }

  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"})
  public InputStream stream(Object value) {
    if (value instanceof Outgoing outgoing) {
      return enclose(outgoing);
    }
    Outgoing sending = SENDING.get();
    if (sending == null || sending.message() != value) {
      return contents.stream((T) value);
    }
    SENDING.set(null);
    return enclose(sending);
  }

  @SuppressWarnings("unchecked")
  private InputStream enclose(Outgoing outgoing) {
    if (NO_MESSAGE.equals(outgoing.message())) {
      return Envelope.alone(outgoing.stamp());
    }
    InputStream bare = contents.stream((T) outgoing.message());
    if (!outgoing.peerOpensIt().getAsBoolean()) {
      return withStampOnBoard(outgoing, bare);
    }
    try (bare) {
      byte[] bytes = bytesOf(bare);
      InputStream enclosed =
          outgoing.mayGrow()
              ? Envelope.around(outgoing.stamp(), bytes)
              : Envelope.withinAnyLimit(outgoing.stamp(), bytes);
      return enclosed != null
          ? enclosed
          : withStampOnBoard(outgoing, new Envelope.SizedStream(bytes));
    } catch (IOException e) {
      throw failure("could not write a stamped message", e);
    }
  }

  /** gRPC never reads a stream that it can drain, so such a stream may not support it. */
  private static byte[] bytesOf(InputStream message) throws IOException {
    if (!(message instanceof Drainable drainable)) {
      return message.readAllBytes();
    }
    var bytes = new ByteArrayOutputStream(message instanceof KnownLength ? message.available() : 0);
    drainable.drainTo(bytes);
    return bytes.toByteArray();
  }

  private InputStream withStampOnBoard(Outgoing outgoing, InputStream bare) {
    probe.board().put(outgoing.id(), outgoing.stamp());
    return bare;
  }

  @Override
  public Object parse(InputStream raw) {
    InputStream stream = raw.markSupported() ? raw : new BufferedInputStream(raw);
    try {
      Envelope envelope = Envelope.open(stream);
      if (envelope == null) {
        OPENED.set(null);
        return contents.parse(stream);
      }
      probe.accept(envelope.stamp());
      Object message = envelope.message() == null ? NO_MESSAGE : contents.parse(envelope.message());
      OPENED.set(new Opened(message));
      return message;
    } catch (IOException e) {
      throw failure("could not read a stamped message", e);
    }
  }

  private static RuntimeException failure(String what, IOException cause) {
    return Status.INTERNAL
        .withDescription("cutwatch: " + what)
        .withCause(cause)
        .asRuntimeException();
  }

  private static class WithClass<T> extends EnvelopeMarshaller<T>
      implements ReflectableMarshaller<Object> {
    WithClass(Marshaller<T> contents, Probe probe) {
      super(contents, probe);
    }

    @Override
    @SuppressWarnings("unchecked")
    public Class<Object> getMessageClass() {
      return ((ReflectableMarshaller<Object>) contents).getMessageClass();
    }
  }

  private static final class WithPrototype<T> extends WithClass<T>
      implements PrototypeMarshaller<Object> {
    WithPrototype(Marshaller<T> contents, Probe probe) {
      super(contents, probe);
    }

    @Override
    public @Nullable Object getMessagePrototype() {
      return ((PrototypeMarshaller<T>) contents).getMessagePrototype();
    }
  }
}
