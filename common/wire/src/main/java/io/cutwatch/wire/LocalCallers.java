package io.cutwatch.wire;

import io.cutwatch.os.Daemons;
import io.cutwatch.wire.SocketTable.End;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards the ports that ask for no credential. They are on loopback, and are for this process's own
 * user and for root. Where a {@link SocketQuery} cannot be made, callers that come together share
 * one reading of the {@link SocketTable}.
 */
public final class LocalCallers {
  public static final String REFUSAL =
      "without a credential, only root and the user who started it may use this port";

  private static final Logger LOG = LoggerFactory.getLogger(LocalCallers.class);
  private static final long ROOT = 0;
  private static final int READINGS = 3;

  private static final Queue<Caller> WAITING = new ConcurrentLinkedQueue<>();
  private static final Set<Long> WARNED_OF = ConcurrentHashMap.newKeySet();
  private static final Executor READER =
      new ThreadPoolExecutor(
          0, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Daemons.named("callers"));

  /** Who is at a connection's other end. */
  public enum Identity {
    TRUSTED,
    STRANGER,
    /** It has hung up, or the table cannot be read just now. It may try again. */
    UNKNOWN
  }

  private record Caller(End end, int readingsLeft, CompletableFuture<Identity> identity) {}

  private LocalCallers() {}

  /** Takes the addresses of an accepted connection. What follows the answer must not block. */
  public static CompletableFuture<Identity> identify(SocketAddress local, SocketAddress remote) {
    var caller =
        new Caller(
            new End(/* local= */ remote, /* remote= */ local), READINGS, new CompletableFuture<>());
    enqueue(caller);
    return caller.identity();
  }

  public static void requireTrusted(Socket accepted) throws IOException {
    if (identify(accepted.getLocalSocketAddress(), accepted.getRemoteSocketAddress()).join()
        != Identity.TRUSTED) {
      throw new IOException(REFUSAL);
    }
  }

  private static void enqueue(Caller caller) {
    WAITING.add(caller);
    READER.execute(LocalCallers::answerAll);
  }

  private static void answerAll() {
    List<Caller> callers = Stream.generate(WAITING::poll).takeWhile(Objects::nonNull).toList();
    try {
      List<Caller> left = new ArrayList<>();
      for (Caller caller : callers) {
        OptionalLong owner = SocketQuery.ownerOf(caller.end());
        if (owner.isPresent()) {
          caller.identity().complete(identityOf(owner.getAsLong()));
        } else {
          left.add(caller);
        }
      }
      Map<End, Long> owners =
          SocketTable.owners(left.stream().map(Caller::end).collect(Collectors.toSet()));
      for (Caller caller : left) {
        answer(caller, owners);
      }
    } catch (IOException | RuntimeException | Error e) {
      LOG.warn("Cannot tell which user has connected: {}", e.toString());
      callers.forEach(caller -> caller.identity().complete(Identity.UNKNOWN));
    }
  }

  private static void answer(Caller caller, Map<End, Long> owners) throws IOException {
    Long owner = owners.get(caller.end());
    if (owners.isEmpty()) {
      // Not even the listener is there, so this system keeps no table.
      caller.identity().complete(Identity.TRUSTED);
    } else if (owner == null && caller.readingsLeft() > 1) {
      enqueue(new Caller(caller.end(), caller.readingsLeft() - 1, caller.identity()));
    } else {
      caller.identity().complete(identityOf(owner == null ? SocketTable.NOBODY : owner));
    }
  }

  private static Identity identityOf(long user) throws IOException {
    if (user == SocketTable.NOBODY) {
      return Identity.UNKNOWN;
    } else if (user == ROOT || user == SocketTable.ownUser()) {
      return Identity.TRUSTED;
    }
    if (WARNED_OF.add(user)) {
      LOG.warn("User {} is refused: {}", user, REFUSAL);
    }
    return Identity.STRANGER;
  }
}
