package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  @Test
  void aRefusalThatQuotesMuchIsRememberedInShort() {
    var state = new LedgerState(new MemoryTable());
    UUID request = UUID.randomUUID();
    var command = new Command.RemoveWatches("x".repeat(1 << 20), List.of("w"));

    String refusal = state.apply(request, command).orElseThrow();

    assertThat(refusal.length()).isLessThanOrEqualTo(Refusals.MAX_REFUSAL_CHARS);
    assertThat(refusal).startsWith("there is no run").endsWith("x\"");
    assertThat(state.apply(request, command)).contains(refusal);
    assertThat(state.saveCatalog().length).isLessThan(2_000);
  }
}
