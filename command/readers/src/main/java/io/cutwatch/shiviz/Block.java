package io.cutwatch.shiviz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Some whole lines of a {@link LogText}, compressed. */
final class Block {
  final int start;
  final int end;
  final int firstLine;

  private final byte[] compressed;
  private WeakReference<String> recent;

  Block(int start, int firstLine, String text) throws IOException {
    this.start = start;
    this.firstLine = firstLine;
    end = start + text.length();
    recent = new WeakReference<>(text);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    try (OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
      out.write(text.getBytes(UTF_8));
    } finally {
      deflater.end();
    }
    compressed = bytes.toByteArray();
  }

  /** Its part of the text between these indexes of the file. */
  String text(int from, int to) {
    String text = recent.get();
    if (text == null) {
      try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
        text = new String(in.readAllBytes(), UTF_8);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      recent = new WeakReference<>(text);
    }
    return text.substring(Math.max(from, start) - start, Math.min(to, end) - start);
  }
}
