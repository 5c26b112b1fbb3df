package io.cutwatch.load.rig;

import io.cutwatch.load.profile.MachineProfile;
import io.cutwatch.load.rig.AgentWire.Call;
import io.cutwatch.load.rig.AgentWire.Request;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A host that is reached through its {@link Agent}. */
final class RemoteHost implements Host {
  private static final int CONNECT_TIMEOUT_MS = 10_000;
  private static final int ANSWER_TIMEOUT_MS = 300_000;
  private static final int FIRST_CLOCK_READINGS = 8;

  private final Address agent;
  private final AgentWire wire;
  private final ClockOffset clock = new ClockOffset();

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

  /** For an agent that is asked only what it can answer at once. */
  void beImpatient() throws IOException {
    wire.limitWait(CONNECT_TIMEOUT_MS);
  }

  @Override
  public int measure(List<Address> members) throws IOException {
    List<String> nodes = members.stream().map(Address::toString).toList();
    Request request = new Request(AgentWire.VERSION, Call.MEASURE, null, nodes, Map.of(), 0);
    return Objects.requireNonNull(call(request, Integer.class));
  }

  @Override
  public List<String> shippers() throws IOException {
    return List.of(Objects.requireNonNull(call(request(Call.SHIPPERS), String[].class)));
  }

  @Override
  public Launched launch(Share share) throws IOException {
    for (int reading = 0; reading < FIRST_CLOCK_READINGS; reading++) {
      readClock();
    }
    Request request = new Request(AgentWire.VERSION, Call.LAUNCH, share, List.of(), Map.of(), 0);
    return Objects.requireNonNull(call(request, Launched.class));
  }

  @Override
  public void connect(Map<Integer, String> addressByPeer) throws IOException {
    call(
        new Request(AgentWire.VERSION, Call.CONNECT, null, List.of(), addressByPeer, 0),
        Void.class);
  }

  @Override
  public void begin(long wallMicros) throws IOException {
    call(request(Call.BEGIN, wallMicros + clock.aheadMicros()), Void.class);
  }

  @Override
  public void setPaused(int process, boolean paused) throws IOException {
    call(request(paused ? Call.PAUSE : Call.WAKE, process), Void.class);
  }

  @Override
  public long clockErrorMicros() {
    return clock.errorMicros();
  }

  @Override
  public Progress sample() throws IOException {
    return progress(Call.SAMPLE);
  }

  @Override
  public Progress stop() throws IOException {
    return progress(Call.STOP);
  }

  private Progress progress(Call call) throws IOException {
    Progress progress = Objects.requireNonNull(call(request(call), Progress.class));
    readClock();
    return progress.shifted(-clock.aheadMicros());
  }

  private void readClock() throws IOException {
    long askedMicros = Mark.nowMicros();
    long theirMicros = Objects.requireNonNull(call(request(Call.CLOCK), Long.class));
    clock.add(askedMicros, theirMicros, Mark.nowMicros());
  }

  @Override
  public Usage usage() throws IOException {
    return Objects.requireNonNull(call(request(Call.USAGE), Usage.class));
  }

  @Override
  public void startProfile(List<String> nodes) throws IOException {
    wire.limitWait(ANSWER_TIMEOUT_MS);
    call(new Request(AgentWire.VERSION, Call.START_PROFILE, null, nodes, Map.of(), 0), Void.class);
  }

  @Override
  public void markProfile() throws IOException {
    call(request(Call.MARK_PROFILE), Void.class);
  }

  @Override
  public MachineProfile finishProfile() throws IOException {
    return Objects.requireNonNull(call(request(Call.FINISH_PROFILE), MachineProfile.class));
  }

  @Override
  public void close() throws IOException {
    wire.close();
  }

  private static Request request(Call call) {
    return request(call, 0);
  }

  private static Request request(Call call, long number) {
    return new Request(AgentWire.VERSION, call, null, List.of(), Map.of(), number);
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
