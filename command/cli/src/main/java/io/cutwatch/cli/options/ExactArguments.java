package io.cutwatch.cli.options;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Passes a user's command on byte for byte. Java replaces the bytes of an argument that are not
 * text, and cannot give such bytes to a child, so bash is asked to put them back.
 */
final class ExactArguments {
  private static final char REPLACEMENT = 0xFFFD;
  private static final HexFormat ESCAPES = HexFormat.of().withPrefix("\\x");

  private ExactArguments() {}

  /** What to start in place of these words, which come in order from this process's arguments. */
  static List<String> command(List<String> words) {
    if (words.stream().noneMatch(ExactArguments::isAltered)) {
      return words;
    }
    Deque<byte[]> given = ownArguments();
    // The kernel limits the size of one argument, so the script only refers to the others.
    Deque<String> script = new ArrayDeque<>();
    int end = words.size();
    for (int i = words.size() - 1; i >= 0; i--) {
      String word = words.get(i);
      Optional<byte[]> bytes = takeLast(given, word);
      if (isAltered(word) && bytes.isPresent()) {
        script.push(range(i + 1, end));
        script.push("$'" + ESCAPES.formatHex(bytes.get()) + "'");
        end = i;
      }
    }
    script.push("exec -- " + range(0, end));
    List<String> shell =
        new ArrayList<>(List.of("bash", "-c", String.join(" ", script), "cutwatch"));
    shell.addAll(words);
    return shell;
  }

  static boolean isAltered(String word) {
    return word.indexOf(REPLACEMENT) >= 0;
  }

  private static String range(int from, int to) {
    return from == to ? "" : "\"${@:" + (from + 1) + ":" + (to - from) + "}\"";
  }

  /** Searches from the end, since different bytes can read as one word. */
  private static Optional<byte[]> takeLast(Deque<byte[]> given, String word) {
    Charset charset = Charset.forName(System.getProperty("sun.jnu.encoding"));
    while (!given.isEmpty()) {
      byte[] bytes = given.removeLast();
      if (new String(bytes, charset).equals(word)) {
        return Optional.of(bytes);
      }
    }
    return Optional.empty();
  }

  private static Deque<byte[]> ownArguments() {
    try {
      String all = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
      String[] each = all.substring(0, all.length() - 1).split("\0", -1);
      return new ArrayDeque<>(Stream.of(each).map(word -> word.getBytes(ISO_8859_1)).toList());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot pass on an argument that is not UTF-8", e);
    }
  }
}
