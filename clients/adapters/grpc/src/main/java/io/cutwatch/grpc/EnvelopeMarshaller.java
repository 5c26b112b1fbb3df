package io.cutwatch.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads {@link Envelope}s and writes what is {@link Outgoing}, and passes any other message
 * through.
 *
 * <pre>
 * magic (7 bytes) | kind (1) | length of the stamp (4) | stamp | message, unless the stamp goes ahead
 * </pre>
 *
 * <p>A server's marshaller serves all calls, so an envelope has to identify itself. The magic
 * starts with a zero, as no protocol buffer or JSON text does.
 */
final class EnvelopeMarshaller<T> implements MethodDescriptor.Marshaller<Object> {
  static final byte[] MAGIC = HexFormat.of().parseHex("00c7a7c4e19b5d");
  static final byte WITH_MESSAGE = 1;
  static final byte STAMP_AHEAD = 2;

  private final MethodDescriptor.Marshaller<T> contents;

  private EnvelopeMarshaller(MethodDescriptor.Marshaller<T> contents) {
    this.contents = contents;
  }

  /** The same method, able to carry envelopes. A unary method on a client never needs to. */
  static <Q, R> MethodDescriptor<Object, Object> around(MethodDescriptor<Q, R> method) {
    return method.toBuilder(
            new EnvelopeMarshaller<>(method.getRequestMarshaller()),
            new EnvelopeMarshaller<>(method.getResponseMarshaller()))
        .build();
  }

  @Override
  @SuppressWarnings("unchecked")
  public InputStream stream(Object value) {
    return value instanceof Outgoing outgoing ? outgoing.bytes().get() : contents.stream((T) value);
  }

  @Override
  public Object parse(InputStream raw) {
    InputStream stream = raw.markSupported() ? raw : new BufferedInputStream(raw);
    try {
      stream.mark(MAGIC.length + 1);
      int kind = Arrays.equals(stream.readNBytes(MAGIC.length), MAGIC) ? stream.read() : -1;
      if (kind != WITH_MESSAGE && kind != STAMP_AHEAD) {
        stream.reset();
        return contents.parse(stream);
      }
      int length = new DataInputStream(stream).readInt();
      byte[] stamp = stream.readNBytes(Math.max(length, 0));
      if (stamp.length != length) {
        throw new IOException("the envelope ends inside its stamp");
      }
      return new Envelope(stamp, kind == STAMP_AHEAD ? null : contents.parse(stream));
    } catch (IOException e) {
      throw failure("could not read a stamped message", e);
    }
  }

  static RuntimeException failure(String what, IOException cause) {
    return Status.INTERNAL
        .withDescription("cutwatch: " + what)
        .withCause(cause)
        .asRuntimeException();
  }
}
