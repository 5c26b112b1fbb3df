package io.cutwatch.node.exports;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Reads a file in the {@link ExportFormat}. One that is not whole is a bad input. */
public record ExportFile(Path path) {
  /** Takes the records. They may be damaged, until {@link #readInto} has returned. */
  interface Sink {
    default void row(byte[] key, byte[] value) {}

    default void history(long id, long start, long length, long aliveMicros) {}

    default void bytes(byte[] bytes) {}
  }

  public void requireWhole() {
    readInto(new Sink() {});
  }

  /** Returns the catalog. */
  byte[] readInto(Sink sink) {
    try (InputStream file = Files.newInputStream(path)) {
      requireNext(file, ExportFormat.NAME, "it is not from `cutwatch export`");
      requireNext(file, ExportFormat.VERSION, "it is damaged, or is from a later Cutwatch");
      try (var unpacked = new GZIPInputStream(file, ExportFormat.BUFFER_BYTES)) {
        return readRecords(
            new DataInputStream(new BufferedInputStream(unpacked, ExportFormat.BUFFER_BYTES)),
            sink);
      }
    } catch (EOFException e) {
      throw refusal("it is cut short, or damaged");
    } catch (ZipException e) {
      throw refusal("it is damaged");
    } catch (IOException e) {
      throw InputFiles.unreadable(path, e);
    }
  }

  private void requireNext(InputStream in, String text, String otherwise) throws IOException {
    if (!new String(in.readNBytes(text.length()), US_ASCII).equals(text)) {
      throw refusal(otherwise);
    }
  }

  private static byte[] readRecords(DataInputStream in, Sink sink) throws IOException {
    requireSound(in.readByte() == ExportFormat.CATALOG);
    byte[] catalog = readBytes(in);
    for (int kind = in.readByte(); kind != ExportFormat.END; kind = in.readByte()) {
      switch (kind) {
        case ExportFormat.ROW -> sink.row(readBytes(in), readBytes(in));
        case ExportFormat.HISTORY ->
            sink.history(in.readLong(), in.readLong(), in.readLong(), in.readLong());
        case ExportFormat.BYTES -> sink.bytes(readBytes(in));
        default -> throw new ZipException();
      }
    }
    requireSound(in.read() < 0); // This has the checksum compared.
    return catalog;
  }

  private static byte[] readBytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    requireSound(length >= 0 && length <= Runtime.getRuntime().maxMemory() / 4);
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private static void requireSound(boolean sound) throws ZipException {
    if (!sound) {
      throw new ZipException();
    }
  }

  private BadInputException refusal(String cause) {
    return new BadInputException(path + ": " + cause);
  }
}
