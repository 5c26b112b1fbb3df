package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class ShipmentTest {
  private boolean pausedInACall;
  private long lastSeenInSpool;

  @Test
  void aProcessThatHasTimedAnUnpublishedRecordIsSightedOnlyForItsSeal() throws IOException {
    var shipment = new Shipment("r", 1, livingSpool());
    shipment.checkProcess(100);
    pausedInACall = true;
    shipment.checkProcess(200);
    assertThat(shipment.aliveMicros).isEqualTo(100);
    assertThat(lastSeenInSpool).isEqualTo(200);

    pausedInACall = false;
    shipment.checkProcess(300);
    assertThat(shipment.aliveMicros).isEqualTo(300);
  }

  private Spools.History livingSpool() {
    return (Spools.History)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Spools.History.class},
            (self, method, values) ->
                switch (method.getName()) {
                  case "state" -> SpoolReader.State.ALIVE;
                  case "length", "released" -> 10L;
                  case "hasTimedBeyond" -> pausedInACall;
                  case "sighted" -> lastSeenInSpool = (long) values[0];
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
