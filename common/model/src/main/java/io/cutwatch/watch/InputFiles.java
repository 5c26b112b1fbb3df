package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/** Reads the user's text files, and words the errors in them. */
public final class InputFiles {
  public static final String STRAY_BYTE = "not valid UTF-8";

  private static final int MAX_MARK_BYTES = 4;

  private InputFiles() {}

  /** Makes something of a file's text, which it reads to the end. */
  public interface Parser<T> {
    T parse(Reader text) throws IOException;
  }

  /**
   * Reads UTF-8, or what a byte-order mark announces. The caller refuses a {@link #hasStrayByte
   * stray byte} in what it uses.
   *
   * @param what the kind of file, for the error message, such as "a watches file"
   */
  public static String readText(Path file, int maxBytes, String what) {
    return read(
        file,
        maxBytes,
        what,
        reader -> {
          StringWriter text = new StringWriter();
          reader.transferTo(text);
          return text.toString().replace("\uFEFF", "");
        });
  }

  /** As {@link #readText}, for text that is too long to hold. Byte-order marks are left in. */
  public static <T> T read(Path file, int maxBytes, String what, Parser<T> parser) {
    try (InputStream in = Files.newInputStream(file)) {
      if (Files.size(file) > maxBytes) {
        throw tooLarge(file.toString(), maxBytes, what);
      }
      return read(in, file.toString(), maxBytes, what, parser);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  public static <T> T read(InputStream in, String file, int maxBytes, String what, Parser<T> parser)
      throws IOException {
    InputStream bytes =
        new BufferedInputStream(
            new BoundedInput(in, maxBytes, () -> tooLarge(file, maxBytes, what)));
    // SnakeYAML's reader knows the marks, but would stop at a stray byte in text that nobody needs.
    bytes.mark(MAX_MARK_BYTES);
    var marked = new YamlUnicodeReader(new ByteArrayInputStream(bytes.readNBytes(MAX_MARK_BYTES)));
    marked.read(new char[0], 0, 0);
    bytes.reset();
    return parser.parse(new InputStreamReader(bytes, marked.getEncoding()));
  }

  /** Whether this part of a file had a byte that its encoding does not allow. */
  public static boolean hasStrayByte(String text) {
    return text.indexOf('\uFFFD') >= 0;
  }

  private static BadInputException tooLarge(String file, int maxBytes, String what) {
    return new BadInputException(file + ": " + what + " has at most " + maxBytes + " bytes");
  }

  /** A place in a file, in the form that editors and CI logs link to. */
  public static String place(String file, long line) {
    return file + ":" + line;
  }

  public static BadInputException refusal(String file, long line, String cause) {
    return new BadInputException(place(file, line) + ": " + cause);
  }

  public static BadInputException unreadable(Path file, IOException e) {
    String cause =
        e instanceof NoSuchFileException
            ? "no such file"
            : e instanceof AccessDeniedException ? "permission denied" : e.getMessage();
    return new BadInputException(file + ": cannot be read: " + cause);
  }
}
