package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @Test
  void theLedgerOfANodeOnTheHighestPortCanBeReadBack() {
    Address ledger = Address.parse("a:65533").ledger();
    assertThat(Address.parseLedger(ledger.toString())).isEqualTo(new Address("a", 65_535));
  }

  @Test
  void readsAList() {
    assertThat(Address.parseList("node-a:7000, [::1]:80"))
        .containsExactly(new Address("node-a", 7000), new Address("[::1]", 80));
  }

  @Test
  void takesANameWithUnderscores() {
    assertThat(Address.parse("app_db_1.my_net:7400"))
        .isEqualTo(new Address("app_db_1.my_net", 7400));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "", "a", "a:", ":1", "a:0", "a:65534", "a:1/b", "u@a:1", "a:1,", "a:1_0", "[::_]:1"
      })
  void refusesWhatIsNotHostAndPort(String text) {
    assertThatThrownBy(() -> Address.parseList(text))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("HOST:PORT");
  }
}
