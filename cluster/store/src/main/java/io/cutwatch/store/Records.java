package io.cutwatch.store;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The framing of logs and manifests: a length, a CRC-32C, and a body that starts with a version.
 */
final class Records {
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_BODY_BYTES = 64 << 20;

  private Records() {}

  /** Starts a body afresh. */
  static Encoder begin(Encoder body) {
    body.clear();
    return body.number(VERSION);
  }

  static byte[] frame(Encoder body) {
    return ByteBuffer.allocate(HEADER_BYTES + body.size())
        .putInt(body.size())
        .putInt(checksum(body.array(), body.size()))
        .put(body.array(), 0, body.size())
        .array();
  }

  /** Replaces a file of one record, atomically and durably. The name starts with a slash. */
  static void replace(Disk disk, String directory, String name, Encoder body) throws IOException {
    String next = directory + name + ".next";
    disk.delete(next);
    disk.write(next, 0, frame(body));
    disk.sync(next);
    // A manifest must not reach the disk before the names of the files that it lists.
    disk.syncDirectory(directory);
    disk.rename(next, directory + name);
    disk.syncDirectory(directory);
  }

  /** Reads a file's records up to the first that is torn or damaged. */
  static void readAll(Disk disk, String file, Consumer<Decoder> bodies) throws IOException {
    long size = disk.size(file);
    for (long position = 0; size - position > HEADER_BYTES; ) {
      byte[] header = new byte[HEADER_BYTES];
      disk.read(file, position, header);
      position += HEADER_BYTES;
      int length = ByteBuffer.wrap(header).getInt(0);
      if (length < 1 || length > Math.min(MAX_BODY_BYTES, size - position)) {
        return;
      }
      byte[] body = new byte[length];
      disk.read(file, position, body);
      position += length;
      if (checksum(body, length) != ByteBuffer.wrap(header).getInt(Integer.BYTES)) {
        return;
      }
      Decoder decoder = new Decoder(body);
      long version = decoder.number();
      if (version != VERSION) {
        throw new BadInputException(
            "the store's file " + file + " has format " + version + ", not " + VERSION);
      }
      bodies.accept(decoder);
    }
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
