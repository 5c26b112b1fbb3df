package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 7, 1_000_000_000_000_000_000L, Long.MAX_VALUE})
  void aNumberIsOneKeyHoweverItWasWritten(long number) {
    assertThat(Key.of(Long.toString(number))).isEqualTo(Key.of(number));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00",
        "017",
        "-1",
        "+1",
        "1a",
        "١",
        "9223372036854775808",
        "18446744073709551617"
      })
  void anyOtherSpellingStaysText(String text) {
    assertThat(Key.of(text).number()).isNegative();
    assertThat(Key.of(text).text()).isEqualTo(text);
  }

  /** Bases have these for the holds of TWICE. */
  @Test
  void aKeysPrintAndRouteNeverChange() {
    Key key = Key.of("payment-4");
    assertThat(List.of(KeyPrint.high(key), KeyPrint.low(key), (long) key.route()))
        .containsExactly(-344816740808586872L, -6337496018967752430L, 1236490708L);
  }
}
