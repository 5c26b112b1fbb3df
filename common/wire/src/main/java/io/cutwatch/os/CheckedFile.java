package io.cutwatch.os;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A small file that is replaced as a whole, durably: its content, then a CRC-32C of that. */
public final class CheckedFile {
  private CheckedFile() {}

  public static void write(Path file, byte[] content) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(content.length + Integer.BYTES);
    Directories.replace(file, bytes.put(content).putInt(checksum(content)).array());
  }

  public static byte[] read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length - Integer.BYTES;
    byte[] content = Arrays.copyOf(bytes, Math.max(0, length));
    if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(content)) {
      throw new DamagedFileException(file + " is damaged");
    }
    return content;
  }

  private static int checksum(byte[] content) {
    var crc = new CRC32C();
    crc.update(content);
    return (int) crc.getValue();
  }
}
