package io.cutwatch.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RosterFileTest {
  @Test
  void takesCommentsListsAndQuotes() {
    String text =
        "---\n# staging\n a\u00A0\r\n\n- b # primary\n  - \"c, #d\" # odd\nt[1,2]\npool 1\n-e";
    assertThat(RosterFile.parse(text, "r"))
        .containsExactly("a", "b", "c, #d", "t[1,2]", "pool 1", "-e");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a, b",
        "a;b",
        "a\tb",
        "[a]",
        "roster:",
        "name: a",
        "'a'",
        "// a",
        "a #b",
        "\"a\" b",
        "-",
        "caf\uFFFD"
      })
  void refusesALineThatIsNotOneName(String line) {
    assertThatThrownBy(() -> RosterFile.parse("first\n" + line, "r"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("r:2: ");
  }

  @Test
  void commentsAloneAreNoRoster() {
    assertThatThrownBy(() -> RosterFile.parse("# none\n", "r"))
        .hasMessage("r:1: the roster is empty");
  }
}
