package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text is compared in NFC, so an escape can name something that no text has. */
class PatternEscapesTest {
  private static final String OHM = "\u2126";

  @ParameterizedTest
  @CsvSource({
    "5 \\u2126, 5 " + OHM,
    "5 \\u2126, 5 \u03a9",
    "up|\\u212B, \u212b",
    "[k\\u2126], " + OHM,
    "^[^\\u2126]+$, " + OHM,
    "\\\\\\u2126, \\" + OHM,
    "[\\uf900-\\ufaff], \uf900",
    "[\\u2100-\\u214f], " + OHM,
    "e\\u0301lu, e\u0301lu",
    "e\\u0301lu, \u00e9lu",
    "\\x65\\u0301lu, e\u0301lu",
    "e[\\u0301], e\u0301lu",
    "[\\u0301], e\u0301lu",
    "\\u0958, \u0958",
    "\\u1100\\u1161, \uac00",
    "\\ud87e\\udc00, \u4e3d"
  })
  void oneIsRefusedWhereNfcChangesItsAnswer(String pattern, String text) {
    assertThatThrownBy(() -> check(pattern, text))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("flags:1", "Unicode NFC");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OHM,
        "\\u03a9",
        "[\\u2126\\u03A9]",
        "[\\u0080-\\uffff]",
        "[\\u2000-\\u206f]|5",
        "[\\u4e00-\\u9fff\\uf900-\\ufaff]|5",
        "[a-e\\u0300-\\u036f]|5",
        "\\\\u2126|5",
        "\\[\\u03a9]|5",
        "\\w\\u0301|5",
        "\\u0438\\u0301|5",
        "\\ud83d\\ude00|5"
      })
  void othersAreTaken(String pattern) {
    assertThat(check(pattern, "5 " + OHM).verdict()).isEqualTo("detected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cafe", "\\u00e9lu|cafe"})
  void aLetterIsNotFoundInADecomposedOne(String pattern) {
    assertThat(check(pattern + "|$.", "cafe\u0301").verdict()).isEqualTo("never-held");
  }

  private static Checked check(String pattern, String text) {
    String log = "a {\"a\":1}\n" + text + "\nb {\"b\":1}\n" + text + "\n";
    return Checked.of(log, LogFormat.DEFAULT, "f: {raise: '" + pattern + "'}", "f@a AND f@b");
  }
}
