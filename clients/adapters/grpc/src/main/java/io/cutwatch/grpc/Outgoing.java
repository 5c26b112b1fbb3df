package io.cutwatch.grpc;

import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What an {@link EnvelopeMarshaller} is to send. gRPC asks for the bytes again for each attempt. An
 * envelope is sent only to a peer that has said it can open it.
 */
record Outgoing(Supplier<InputStream> bytes) {
  static Outgoing stampAhead(byte[] stamp) {
    return new Outgoing(() -> enclose(EnvelopeMarshaller.STAMP_AHEAD, stamp, new byte[0]));
  }

  private static InputStream enclose(byte kind, byte[] stamp, byte[] message) {
    ByteBuffer all = ByteBuffer.allocate(overhead(stamp) + message.length);
    all.put(EnvelopeMarshaller.MAGIC).put(kind).putInt(stamp.length).put(stamp).put(message);
    return new SizedStream(all.array());
  }

  private static int overhead(byte[] stamp) {
    return EnvelopeMarshaller.MAGIC.length + 1 + Integer.BYTES + stamp.length;
  }

  /** A message that has been marshalled, so that its size is known. */
  static final class Contents {
    private final byte[] message;

    private Contents(byte[] message) {
      this.message = message;
    }

    static <T> Contents of(MethodDescriptor.Marshaller<T> marshaller, T message) {
      try (InputStream stream = marshaller.stream(message)) {
        return new Contents(stream.readAllBytes());
      } catch (IOException e) {
        throw EnvelopeMarshaller.failure("could not write a stamped message", e);
      }
    }

    /**
     * Whether an envelope might take the message over a limit on its size. gRPC shows an
     * interceptor neither end's limit, so any multiple of 1,000 or 1,024 is taken for one.
     */
    boolean mayNotFitWith(byte[] stamp) {
      return crossesMultiple(1000, stamp) || crossesMultiple(1024, stamp);
    }

    long sizeWith(byte[] stamp) {
      return (long) message.length + overhead(stamp);
    }

    private boolean crossesMultiple(int step, byte[] stamp) {
      return (message.length - 1) / step != (sizeWith(stamp) - 1) / step;
    }

    Outgoing bare() {
      return new Outgoing(() -> new SizedStream(message));
    }

    Outgoing enclosed(byte[] stamp, BooleanSupplier peerOpensIt) {
      return new Outgoing(
          () ->
              peerOpensIt.getAsBoolean()
                  ? enclose(EnvelopeMarshaller.WITH_MESSAGE, stamp, message)
                  : new SizedStream(message));
    }
  }

  private static final class SizedStream extends ByteArrayInputStream implements KnownLength {
    SizedStream(byte[] bytes) {
      super(bytes);
    }
  }
}
