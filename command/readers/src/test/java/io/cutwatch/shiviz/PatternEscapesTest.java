package io.cutwatch.shiviz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Text is compared in NFC, so an escape can name something that no text has. */
class PatternEscapesTest {
  private static final String OHM = "\u2126";

  @ParameterizedTest
  @CsvSource({
    "5 \\u2126, \\u03a9",
    "up|\\u212B, \\u00c5",
    "[k\\u2126], \\u03a9",
    "^[^\\u2126]+$, \\u03a9",
    "\\\\\\u2126, \\u03a9",
    "[\\uf900-\\ufaff], \\u8c48",
    "e\\u0301lu, \\u00e9",
    "\\x65\\u0301lu, \\u00e9",
    "\\u0958, \\u0915\\u093c",
    "\\u1100\\u1161, \\uac00",
    "\\ud87e\\udc00, \\u4e3d"
  })
  void oneThatNfcReplacesIsRefusedWithItsReplacement(String pattern, String replacement) {
    assertThatThrownBy(() -> check(pattern, "up"))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("flags:1: ")
        .hasMessageContaining("is " + replacement + ";");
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

  @Test
  @ExpectedToFail(
      value = "the text is in NFC, and only a range's ends are looked at",
      withExceptions = AssertionError.class)
  void oneInsideARangeIsFound() {
    assertThat(check("[\\u2100-\\u214f]", OHM).verdict()).isEqualTo("detected");
  }

  private static Checked check(String pattern, String text) {
    String log = "a {\"a\":1}\n" + text + "\nb {\"b\":1}\n" + text + "\n";
    return Checked.of(log, LogFormat.DEFAULT, "f: {raise: '" + pattern + "'}", "f@a AND f@b");
  }
}
