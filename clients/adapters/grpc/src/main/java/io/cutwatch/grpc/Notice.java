package io.cutwatch.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * A stamp for something that has no room for one. It travels ahead, in a unary call to a method
 * that the adapter adds to each service. A server without the adapter answers UNIMPLEMENTED, one
 * that does not hold the call NOT_FOUND, and the right one echoes the notice.
 *
 * <pre>
 * kind (1 byte) | the id in the call's tag (8) | for MESSAGE only, its number (8) | stamp
 * </pre>
 *
 * @param message how many of the call's requests come before the one that this stamps
 */
record Notice(Kind kind, long call, long message, byte[] stamp) {
  static final int MOST_OVERHEAD = 1 + 2 * Long.BYTES;

  /** What the client is about to do. */
  enum Kind {
    /** Its stamp is only padding, to see whether a message of that size arrives. */
    SEND_ENVELOPES('E'),
    /** Send a message that has no room for an envelope. */
    MESSAGE('M'),
    HALF_CLOSE('H'),
    CANCEL('C');

    private final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }
  }

  static MethodDescriptor<Notice, Notice> methodOf(String service) {
    Marshaller marshaller = new Marshaller();
    return MethodDescriptor.newBuilder(marshaller, marshaller)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(MethodDescriptor.generateFullMethodName(service, "CutwatchNoticeV1"))
        .build();
  }

  private static final class Marshaller implements MethodDescriptor.Marshaller<Notice> {
    @Override
    public InputStream stream(Notice notice) {
      ByteBuffer bytes = ByteBuffer.allocate(MOST_OVERHEAD + notice.stamp.length);
      bytes.put(notice.kind.code).putLong(notice.call);
      if (notice.kind == Kind.MESSAGE) {
        bytes.putLong(notice.message);
      }
      return new ByteArrayInputStream(bytes.put(notice.stamp).array(), 0, bytes.position());
    }

    @Override
    public Notice parse(InputStream stream) {
      try {
        DataInputStream fields = new DataInputStream(stream);
        byte code = fields.readByte();
        for (Kind kind : Kind.values()) {
          if (kind.code == code) {
            long call = fields.readLong();
            long message = kind == Kind.MESSAGE ? fields.readLong() : 0;
            return new Notice(kind, call, message, fields.readAllBytes());
          }
        }
        throw new IOException("unknown kind " + code);
      } catch (IOException e) {
        throw Status.INTERNAL
            .withDescription("cutwatch: could not read a notice")
            .withCause(e)
            .asRuntimeException();
      }
    }
  }
}
