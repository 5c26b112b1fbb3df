package io.cutwatch.watch;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.ArrayList;
import java.util.List;

/**
 * A term as a watch spells it, with a hole for each use of a variable.
 *
 * @param pieces the text around the holes
 * @param variables the variable of each hole
 */
record TermTemplate(List<String> pieces, List<String> variables) {
  static List<TermTemplate> allOf(Condition condition) {
    return condition.terms().stream().map(term -> of(term.toString())).distinct().toList();
  }

  private static TermTemplate of(String term) {
    List<String> pieces = new ArrayList<>();
    List<String> variables = new ArrayList<>();
    boolean quoted = false;
    int pieceStart = 0;
    for (int at = 0; at < term.length(); ) {
      char letter = term.charAt(at++);
      if (letter == '\\') {
        at++;
      } else if (letter == '"') {
        quoted = !quoted;
      } else if (letter == '$' && !quoted) {
        pieces.add(term.substring(pieceStart, at - 1));
        int nameStart = at;
        while (at < term.length() && Names.isBareCharacter(term.codePointAt(at))) {
          at = term.offsetByCodePoints(at, 1);
        }
        variables.add(term.substring(nameStart, at));
        pieceStart = at;
      }
    }
    pieces.add(term.substring(pieceStart));
    return new TermTemplate(List.copyOf(pieces), List.copyOf(variables));
  }

  String filled(Detection detection) {
    var text = new StringBuilder(pieces.get(0));
    for (int i = 0; i < variables.size(); i++) {
      String value = FactProbes.lastingName(valueOf(variables.get(i), detection));
      text.append(Names.spell(value)).append(pieces.get(i + 1));
    }
    return text.toString();
  }

  /** A process goes by its name alone, since its history has another id in each run. */
  static String valueOf(String variable, Detection detection) {
    return nameOf(detection.bindings().getOrDefault(variable, ""), detection);
  }

  static String nameOf(String value, Detection detection) {
    return value.indexOf('#') < 0
        ? value
        : detection.cut().stream()
            .filter(entry -> entry.process().equals(value))
            .map(CutEntry::processName)
            .findAny()
            .orElse(value);
  }
}
