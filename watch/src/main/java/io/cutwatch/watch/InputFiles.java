package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.io.ByteArrayInputStream;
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

  /**
   * Reads UTF-8, or what a byte-order mark announces.
   *
   * @param what the kind of file, for the error message, such as "a watches file"
   */
  public static String readText(Path file, int maxBytes, String what) {
    try (InputStream in = Files.newInputStream(file)) {
      if (Files.size(file) > maxBytes) {
        throw tooLarge(file.toString(), maxBytes, what);
      }
      return readText(in, file.toString(), maxBytes, what);
    } catch (IOException e) {
      throw unreadable(file, e);
    }
  }

  public static String readText(InputStream in, String file, int maxBytes, String what)
      throws IOException {
    byte[] bytes = in.readNBytes(maxBytes + 1);
    if (bytes.length > maxBytes) {
      throw tooLarge(file, maxBytes, what);
    }
    StringWriter text = new StringWriter(bytes.length);
    try (Reader reader = new YamlUnicodeReader(new ByteArrayInputStream(bytes))) {
      reader.transferTo(text);
    } catch (CharacterCodingException e) {
      throw refusal(file, lineOfBadByte(bytes), "not valid UTF-8");
    }
    return text.toString();
  }

  private static long lineOfBadByte(byte[] bytes) throws IOException {
    long line = 1;
    try (Reader reader = new YamlUnicodeReader(new ByteArrayInputStream(bytes))) {
      // A character at a time, because a longer read drops what it had decoded before the error.
      for (int c = reader.read(); c >= 0; c = reader.read()) {
        line += c == '\n' ? 1 : 0;
      }
      return line;
    } catch (CharacterCodingException expected) {
      return line;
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
