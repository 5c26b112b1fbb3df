package io.cutwatch.load.rig;

import io.cutwatch.load.rig.AgentWire.Request;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.LocalCallers;
import java.io.EOFException;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Objects;
import javax.net.ssl.SSLServerSocket;
import org.jspecify.annotations.Nullable;

/**
 * Lends this machine to one soak at a time. It runs the service and shippers, and nothing else: a
 * request holds only numbers and names, never a command or a path.
 */
public final class Agent implements AutoCloseable {
  private static final int FIRST_REQUEST_TIMEOUT_MS = 30_000;

  private final ServerSocket listener;
  private final LocalHost host;

  /** With no shippers it runs nothing, and only measures the nodes on this machine. */
  public Agent(Workspace workspace, Address listen, ClusterAccess cluster, int shippers)
      throws IOException {
    listener = listen(listen, cluster.credential());
    host = new LocalHost(workspace, listen.host());
    host.startShippers(shippers, cluster, true);
  }

  private static ServerSocket listen(Address address, @Nullable Credential credential)
      throws IOException {
    Credential.requireBeyondLoopback(address, credential);
    if (credential != null) {
      credential.requireClustersOwn("an agent");
    }
    ServerSocket listener =
        credential == null
            ? new ServerSocket()
            : credential.sslContext().getServerSocketFactory().createServerSocket();
    if (listener instanceof SSLServerSocket tls) {
      tls.setNeedClientAuth(true);
      tls.setEnabledProtocols(new String[] {Credential.PROTOCOL});
    }
    try {
      listener.bind(address.resolve());
    } catch (IOException e) {
      listener.close();
      throw new BadInputException("cannot listen on " + address + ": " + e.getMessage());
    }
    return listener;
  }

  public int port() {
    return listener.getLocalPort();
  }

  /** Serves soaks until it is closed. */
  public void serve() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        serve(socket);
      } catch (EOFException soakHasEnded) {
        // That is how every soak leaves.
      } catch (IOException e) {
        if (!listener.isClosed()) {
          System.err.println("cutwatch: a connection ended: " + e.getMessage());
        }
      } finally {
        host.close();
      }
    }
  }

  private void serve(Socket socket) throws IOException {
    if (!(listener instanceof SSLServerSocket)) {
      LocalCallers.requireTrusted(socket);
    }
    socket.setSoTimeout(FIRST_REQUEST_TIMEOUT_MS);
    AgentWire wire = new AgentWire(socket);
    while (true) {
      Request request = wire.read(Request.class);
      socket.setSoTimeout(0);
      Object result;
      try {
        result = answer(Objects.requireNonNull(request));
      } catch (IOException | RuntimeException e) {
        wire.write(e.toString());
        return;
      }
      wire.write(null);
      wire.write(result);
    }
  }

  private @Nullable Object answer(Request request) throws IOException {
    if (request.version() != AgentWire.VERSION) {
      throw new IOException("the soak and the agent are different versions of Cutwatch");
    }
    return switch (request.call()) {
      case MEASURE -> host.measure(request.nodes().stream().map(Address::parse).toList());
      case SHIPPERS -> host.shippers();
      case LAUNCH -> host.launch(Objects.requireNonNull(request.share()));
      case CONNECT -> {
        host.connect(request.peers());
        yield null;
      }
      case BEGIN -> {
        host.begin(request.number());
        yield null;
      }
      case PAUSE, WAKE -> {
        host.setPaused((int) request.number(), request.call() == AgentWire.Call.PAUSE);
        yield null;
      }
      case CLOCK -> Mark.nowMicros();
      case SAMPLE -> host.sample();
      case STOP -> host.stop();
      case USAGE -> host.usage();
      case START_PROFILE -> {
        host.startProfile(request.nodes());
        yield null;
      }
      case MARK_PROFILE -> {
        host.markProfile();
        yield null;
      }
      case FINISH_PROFILE -> host.finishProfile();
    };
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
