package io.cutwatch.node.handover;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.Presence;
import io.cutwatch.store.StoreAccount;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Nodes of a cluster of four, whose disks take no writes. */
class AbsenceMarkerTest {
  private static final long PATIENCE_MILLIS = AbsenceMarker.PATIENCE.toMillis();

  @AutoClose private final LocalLedger ledger = LocalLedger.inMemory();

  AbsenceMarkerTest() {
    ledger
        .submit(new Command.PutMembers(Stream.of("a", "b", "c", "d").map(Member::new).toList()))
        .join();
  }

  @Test
  void oneIsAbsentFromTheEndOfThePatienceUntilItCanWriteAgain() {
    assertThat(presenceOf("a", PATIENCE_MILLIS - 1)).isEqualTo(Presence.PRESENT);
    assertThat(presenceOf("a", PATIENCE_MILLIS)).isEqualTo(Presence.ABSENT);
    assertThat(presenceOf("a", 0)).isEqualTo(Presence.PRESENT);
  }

  @Test
  void threeAlwaysStay() {
    assertThat(presenceOf("a", PATIENCE_MILLIS)).isEqualTo(Presence.ABSENT);
    assertThat(presenceOf("b", PATIENCE_MILLIS)).isEqualTo(Presence.PRESENT);
  }

  private Presence presenceOf(String node, long unwritableMillis) {
    var standing = new StoreAccount.Standing(0, Set.of(), true, Map.of(), unwritableMillis);
    try (var marker = new AbsenceMarker(node, ledger, null, AbsenceMarker.PATIENCE)) {
      for (int look = 0; look < 3; look++) {
        marker.look(standing, 0).forEach(command -> ledger.submit(command).join());
      }
    }
    return ledger.view().presence(node);
  }
}
