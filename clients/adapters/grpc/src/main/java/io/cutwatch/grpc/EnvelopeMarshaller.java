package io.cutwatch.grpc;

import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads and writes {@link Envelope}s, and passes any other message through.
 *
 * <pre>
 * magic (7 bytes) | version (1) | length of the stamp (4) | stamp | message
 * </pre>
 *
 * <p>A server's marshaller serves all calls, so an envelope has to identify itself. The magic
 * starts with a zero, as no protocol buffer or JSON text does.
 */
final class EnvelopeMarshaller<T> implements MethodDescriptor.Marshaller<Object> {
  private static final byte[] PREFIX = HexFormat.of().parseHex("00c7a7c4e19b5d01");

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
    if (!(value instanceof Envelope envelope)) {
      return contents.stream((T) value);
    }
    try (InputStream stream = contents.stream((T) envelope.message())) {
      byte[] stamp = envelope.stamp();
      byte[] message = stream.readAllBytes();
      ByteBuffer all =
          ByteBuffer.allocate(PREFIX.length + Integer.BYTES + stamp.length + message.length);
      return new SizedStream(all.put(PREFIX).putInt(stamp.length).put(stamp).put(message).array());
    } catch (IOException e) {
      throw failure("could not write a stamped message", e);
    }
  }

  @Override
  public Object parse(InputStream raw) {
    InputStream stream = raw.markSupported() ? raw : new BufferedInputStream(raw);
    try {
      stream.mark(PREFIX.length);
      if (!Arrays.equals(stream.readNBytes(PREFIX.length), PREFIX)) {
        stream.reset();
        return contents.parse(stream);
      }
      int length = new DataInputStream(stream).readInt();
      byte[] stamp = stream.readNBytes(Math.max(length, 0));
      if (stamp.length != length) {
        throw new IOException("the envelope ends inside its stamp");
      }
      return new Envelope(stamp, contents.parse(stream));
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

  private static final class SizedStream extends ByteArrayInputStream implements KnownLength {
    SizedStream(byte[] bytes) {
      super(bytes);
    }
  }
}
