package io.cutwatch.store.disk;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of the store's records: a length, a CRC-32C, and a body that starts with the version
 * of the format. The checksum is XORed with a salt, by which a log tells its records from those of
 * the file that it overwrites.
 */
public final class Records {
  /** Format 2 had another layout of pages. No release wrote it, so it is refused. */
  public static final int VERSION = 3;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_BODY_BYTES = 64 << 20;

  private Records() {}

  /** Starts a record afresh. */
  public static Encoder begin(Encoder record) {
    record.clear();
    return record.raw(new byte[HEADER_BYTES], 0, HEADER_BYTES).number(VERSION);
  }

  /** Fills in its header. */
  public static void end(Encoder record, int salt) {
    int length = record.size() - HEADER_BYTES;
    ByteBuffer.wrap(record.array())
        .putInt(length)
        .putInt(checksum(record.array(), HEADER_BYTES, length) ^ salt);
  }

  /** The body of the record at a position, or null if it is torn or fails its checksum. */
  public static @Nullable Decoder read(Disk disk, String file, long position, long end, int salt)
      throws IOException {
    if (end - position <= HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    DamageException.readOrThrow(disk, file, position, header.array(), HEADER_BYTES);
    int length = header.getInt();
    if (length < 1 || length > Math.min(MAX_BODY_BYTES, end - position - HEADER_BYTES)) {
      return null;
    }
    byte[] body = new byte[length];
    DamageException.readOrThrow(disk, file, position + HEADER_BYTES, body, length);
    return (checksum(body, 0, length) ^ salt) == header.getInt() ? new Decoder(body) : null;
  }

  /** Reads a file's records up to the first that is torn or damaged, and returns where that is. */
  public static long readAll(
      Disk disk, String file, int version, int salt, Consumer<Decoder> bodies) throws IOException {
    long size = disk.size(file);
    long position = 0;
    for (Decoder body; (body = read(disk, file, position, size, salt)) != null; ) {
      position += HEADER_BYTES + body.size();
      bodies.accept(versioned(body, file, version));
    }
    return position;
  }

  /**
   * Reads all sound records of a log. Returns whether it is damaged: a bad record has sound ones
   * after it, unlike a torn end.
   *
   * @param wellFormed looks at a body first, since a checksum at every offset would take too long
   */
  public static boolean readSound(
      Disk disk,
      String file,
      int version,
      int salt,
      Predicate<Decoder> wellFormed,
      Consumer<Decoder> bodies)
      throws IOException {
    long end = readAll(disk, file, version, salt, bodies);
    byte[] rest = new byte[Math.toIntExact(disk.size(file) - end)];
    if (rest.length > 0) {
      DamageException.readOrThrow(disk, file, end, rest, rest.length);
    }
    return salvage(rest, version, salt, wellFormed, bodies);
  }

  private static boolean salvage(
      byte[] bytes,
      int version,
      int salt,
      Predicate<Decoder> wellFormed,
      Consumer<Decoder> bodies) {
    ByteBuffer headers = ByteBuffer.wrap(bytes);
    boolean found = false;
    for (int body = HEADER_BYTES; body < bytes.length; ) {
      int length = bytes[body] == version ? headers.getInt(body - HEADER_BYTES) : 0;
      if (length > 0
          && length <= bytes.length - body
          && wellFormed.test(new Decoder(bytes, body + 1, body + length))
          && (checksum(bytes, body, length) ^ salt) == headers.getInt(body - Integer.BYTES)) {
        bodies.accept(new Decoder(bytes, body + 1, body + length));
        found = true;
        body += length + HEADER_BYTES;
      } else {
        body++;
      }
    }
    return found;
  }

  /** Passes over a body's version, and refuses any other than this. */
  public static Decoder versioned(Decoder body, String file, int expected) {
    long version = body.number();
    if (version != expected) {
      throw new BadInputException(
          "the store's file " + file + " has format " + version + ", not " + expected);
    }
    return body;
  }

  public static int checksum(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }
}
