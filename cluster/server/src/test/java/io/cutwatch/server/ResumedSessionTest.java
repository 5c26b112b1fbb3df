package io.cutwatch.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Bearer;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Role;
import io.cutwatch.wire.Transport;
import io.cutwatch.wire.Undecided;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A resumed session shows no certificate, so the store must remember whose it was. */
class ResumedSessionTest {
  @TempDir Path root;
  private final BlockingQueue<Bearer> bearers = new LinkedBlockingQueue<>();

  @Test
  void anIssuedCredentialGainsNoRightByDiallingAgain() throws Exception {
    Credential own = CredentialGenerator.create(root.resolve("own"));
    Credential issued =
        CredentialGenerator.issue(root.resolve("ship"), own, "hosts", Role.SHIP, "a", Instant.MAX);
    try (Transport store = new Transport("store", own);
        Transport shipper = new Transport("shipper", issued)) {
      Address address =
          store.listen(
              new Address(Address.LOOPBACK, 0), link -> new Undecided(first -> echo(link, first)));

      for (int dial = 0; dial < 3; dial++) {
        var answer = new CompletableFuture<Message>();
        var handler =
            new Undecided(
                first -> {
                  answer.complete(first);
                  return null;
                });
        shipper.execute(() -> shipper.dial(address, handler).send(new Message.Ship("host")));
        answer.get(60, SECONDS);
      }
    }

    assertThat(bearers).hasSize(3).containsOnly(issued.bearer());
  }

  private Link.@Nullable Handler echo(Link link, Message first) {
    bearers.add(link.bearer());
    link.send(first);
    return null;
  }
}
