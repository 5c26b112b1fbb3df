package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/** Reads the user's text files, and words the errors in them. */
public final class InputFiles {
  private InputFiles() {}

  /** Makes something of a file's text, which it reads to the end. */
  public interface Parser<T> {
    T parse(Reader text) throws IOException;
  }

  /**
   * Reads UTF-8, or what a byte-order mark announces.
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
          return text.toString();
        });
  }

  /** As {@link #readText}, for text that is too long to hold. */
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
    LineFeeder lines =
        new LineFeeder(
            in,
            bytes -> {
              if (bytes > maxBytes) {
                throw tooLarge(file, maxBytes, what);
              }
            });
    try {
      return parser.parse(new YamlUnicodeReader(lines));
    } catch (CharacterCodingException e) {
      throw refusal(file, lines.line(), "not valid UTF-8");
    }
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
