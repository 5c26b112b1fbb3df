package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusedCredentialTest {
  @Test
  @SuppressWarnings("try")
  void aShipperLogsThatTheStoreHasAnotherCredential(@TempDir Path root) {
    Credential ours = CredentialGenerator.create(root.resolve("ours.p12"));
    Credential theirs = CredentialGenerator.create(root.resolve("theirs.p12"));
    PrintStream realErr = System.err;
    var log = new ByteArrayOutputStream();
    try (var cluster = new TestCluster(root, 1, ours)) {
      Address store = cluster.addresses.get(0).store();
      var config = new ShipperConfig("host", root.resolve("spool"), List.of(store), theirs, null);
      System.setErr(new PrintStream(log, true, UTF_8));
      try (Shipper shipper = Shipper.start(config)) {
        String expected = store + ": it seems to have another credential";
        eventually("it says why", () -> log.toString(UTF_8).contains(expected));
      }
    } finally {
      System.setErr(realErr);
    }
  }
}
