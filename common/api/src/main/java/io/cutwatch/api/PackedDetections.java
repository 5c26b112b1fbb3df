package io.cutwatch.api;

import io.cutwatch.wire.DetectionCodec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Detections on their way to a {@link ClusterClient}, as they are stored. The node then decodes
 * nothing, and a wide cut is a fifth of its JSON.
 *
 * <pre>
 * a detection      1 | sequence (8 bytes) | instance (UTF) | length (4 bytes) | {@link DetectionCodec}
 * a sign of life   0
 * </pre>
 */
public final class PackedDetections {
  public static final String MEDIA_TYPE = "application/vnd.cutwatch.detections.1";

  private static final int SIGN_OF_LIFE = 0;
  private static final int DETECTION = 1;
  private static final int MAX_BYTES = 16 << 20;

  private PackedDetections() {}

  public static void write(DataOutputStream out, long sequence, String instance, byte[] stored)
      throws IOException {
    out.write(DETECTION);
    out.writeLong(sequence);
    out.writeUTF(instance);
    out.writeInt(stored.length);
    out.write(stored);
  }

  public static void writeSignOfLife(DataOutputStream out) throws IOException {
    out.write(SIGN_OF_LIFE);
  }

  /** Reads one answer, in order. */
  static final class Reader {
    private final DataInputStream in;

    /**
     * A buffer asks what is available, on which the JDK's chunked stream decodes the socket's whole
     * backlog in quadratic time: seconds, once a subscriber has fallen behind a flood.
     */
    Reader(InputStream chunked) {
      InputStream piecemeal =
          new FilterInputStream(chunked) {
            @Override
            public int available() {
              return 0;
            }
          };
      in = new DataInputStream(new BufferedInputStream(piecemeal));
    }

    /** Reads an item, and decodes it if its sequence number is wanted. False at the end. */
    boolean next(LongPredicate wanted, Consumer<Reported> taker) throws IOException {
      int kind = in.read();
      if (kind == DETECTION) {
        long sequence = in.readLong();
        String instance = in.readUTF();
        int length = in.readInt();
        if (length < 0 || length > MAX_BYTES) {
          throw new IOException("a detection of " + length + " bytes");
        }
        byte[] stored = new byte[length];
        in.readFully(stored);
        if (wanted.test(sequence)) {
          taker.accept(new Reported(sequence, DetectionCodec.decode(instance, stored)));
        }
      } else if (kind > DETECTION) {
        throw new IOException("the answer is not " + MEDIA_TYPE);
      }
      return kind >= 0;
    }
  }
}
