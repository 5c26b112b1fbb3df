package io.cutwatch.load.rig;

import io.cutwatch.load.rig.AgentWire.Call;
import io.cutwatch.load.rig.AgentWire.Request;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A host that is reached through its {@link Agent}. */
final class RemoteHost implements Host {
  private static final int CONNECT_TIMEOUT_MS = 10_000;
  private static final int ANSWER_TIMEOUT_MS = 300_000;

  private final Address agent;
  private final AgentWire wire;

  RemoteHost(Address agent, @Nullable Credential credential) throws IOException {
    Credential.requireBeyondLoopback(agent, credential);
    this.agent = agent;
    Socket socket =
        credential == null
            ? new Socket()
            : credential.sslContext().getSocketFactory().createSocket();
    try {
      socket.connect(agent.resolve(), CONNECT_TIMEOUT_MS);
      socket.setSoTimeout(ANSWER_TIMEOUT_MS);
      wire = new AgentWire(socket);
    } catch (IOException e) {
      socket.close();
      throw failure(e);
    }
  }

  @Override
  public void measure(List<Address> members) throws IOException {
    List<String> addresses = AgentWire.toText(members);
    call(new Request(AgentWire.VERSION, Call.MEASURE, null, addresses, 0), Void.class);
  }

  @Override
  public @Nullable String shipper() throws IOException {
    return call(request(Call.SHIPPER), String.class);
  }

  @Override
  public List<Address> launch(Share share) throws IOException {
    Request request = new Request(AgentWire.VERSION, Call.LAUNCH, share, List.of(), 0);
    return AgentWire.fromText(List.of(Objects.requireNonNull(call(request, String[].class))));
  }

  @Override
  public void connect(List<Address> everyProcess) throws IOException {
    List<String> addresses = AgentWire.toText(everyProcess);
    call(new Request(AgentWire.VERSION, Call.CONNECT, null, addresses, 0), Void.class);
  }

  @Override
  public void begin(long wallMicros) throws IOException {
    call(new Request(AgentWire.VERSION, Call.BEGIN, null, List.of(), wallMicros), Void.class);
  }

  @Override
  public Progress sample() throws IOException {
    return Objects.requireNonNull(call(request(Call.SAMPLE), Progress.class));
  }

  @Override
  public Progress stop() throws IOException {
    return Objects.requireNonNull(call(request(Call.STOP), Progress.class));
  }

  @Override
  public Usage usage() throws IOException {
    return Objects.requireNonNull(call(request(Call.USAGE), Usage.class));
  }

  @Override
  public void close() throws IOException {
    wire.close();
  }

  private static Request request(Call call) {
    return new Request(AgentWire.VERSION, call, null, List.of(), 0);
  }

  /** The agent answers with a problem, or with null and then the result. */
  private synchronized <T> @Nullable T call(Request request, Class<T> result) throws IOException {
    try {
      wire.write(request);
      String problem = wire.read(String.class);
      if (problem != null) {
        throw new IOException(problem);
      }
      return wire.read(result);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private IOException failure(IOException cause) {
    String why = Objects.requireNonNullElse(cause.getMessage(), "the connection ended");
    return new IOException("agent " + agent + ": " + why, cause);
  }
}
