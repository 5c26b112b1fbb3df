package io.cutwatch.watch;

import java.util.List;
import java.util.stream.Collectors;

/** The processes of an ALL term: these literal pieces, with any text between neighbours. */
public record Glob(List<String> pieces) implements Operand {
  public static final Glob ANY = new Glob(List.of("", ""));

  public boolean matches(String process) {
    String first = pieces.get(0);
    if (pieces.size() == 1) {
      return process.equals(first);
    }
    if (!process.startsWith(first)) {
      return false;
    }
    int at = first.length();
    for (String piece : pieces.subList(1, pieces.size() - 1)) {
      at = process.indexOf(piece, at);
      if (at < 0) {
        return false;
      }
      at += piece.length();
    }
    String last = pieces.get(pieces.size() - 1);
    return process.length() - last.length() >= at && process.endsWith(last);
  }

  @Override
  public String toString() {
    if (pieces.stream().allMatch(piece -> piece.isEmpty() || Names.isBare(piece))) {
      return String.join("*", pieces);
    }
    return pieces.stream()
        .map(piece -> Names.escape(piece).replace("*", "\\*"))
        .collect(Collectors.joining("*", "\"", "\""));
  }
}
