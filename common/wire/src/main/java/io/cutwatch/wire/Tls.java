package io.cutwatch.wire;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Feeds one link's bytes through an {@link SSLEngine}, which does all of TLS. */
final class Tls {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final SSLEngine engine;
  private final Credential credential;
  private final Buffers buffers;
  private final Outgoing out;

  /** What the engine has not taken: part of a record, or more if it had work to do first. */
  private ByteBuffer untaken = NOTHING;

  private HandshakeStatus needs;
  private boolean established;

  /** {@code server} is null at the server's end. A client resumes its last session with it. */
  Tls(Credential credential, @Nullable InetSocketAddress server, Buffers buffers, Outgoing out)
      throws SSLException {
    this.credential = credential;
    this.buffers = buffers;
    this.out = out;
    SSLContext context = credential.sslContextForIssuedClients();
    engine =
        server == null
            ? context.createSSLEngine()
            : context.createSSLEngine(server.getAddress().getHostAddress(), server.getPort());
    engine.setUseClientMode(server != null);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {Credential.PROTOCOL});
    engine.beginHandshake();
    needs = engine.getHandshakeStatus();
  }

  /** Whether the handshake is done, and with it the check of the other end's certificate. */
  boolean isEstablished() {
    return established;
  }

  /** Whether the handshake waits for {@link #work}. */
  boolean needsWork() {
    return needs == HandshakeStatus.NEED_TASK;
  }

  /** Takes milliseconds. Any thread may call it, while none calls anything else. */
  void work() {
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
    // If the work has ended the handshake, only another call tells whether it has failed.
    HandshakeStatus status = engine.getHandshakeStatus();
    needs = status == HandshakeStatus.NOT_HANDSHAKING ? HandshakeStatus.NEED_WRAP : status;
  }

  /** Starts the buffer into which the socket is read with what is left from the last time. */
  void restore(ByteBuffer received) {
    if (untaken.hasRemaining()) {
      received.put(untaken);
      untaken = NOTHING;
    }
  }

  /** Goes on with the handshake or decrypts, as far as the bytes allow. */
  void decrypt(ByteBuffer received, ByteBuffer into) throws IOException {
    for (boolean goesOn = true; goesOn; ) {
      if (needs == HandshakeStatus.NEED_WRAP) {
        wrap(NOTHING);
      } else if (needsWork()) {
        goesOn = established;
        if (established) {
          work();
        }
      } else {
        goesOn =
            received.hasRemaining()
                && note(engine.unwrap(received, into)) != Status.BUFFER_UNDERFLOW;
      }
    }
    untaken = received.hasRemaining() ? Buffers.copyOf(received) : NOTHING;
  }

  /** Takes all remaining bytes. Call it only once the handshake is done. */
  void send(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      wrap(bytes);
    }
  }

  private void wrap(ByteBuffer bytes) throws IOException {
    ByteBuffer records = buffers.encrypted.clear();
    do {
      int before = records.position();
      note(engine.wrap(bytes, records));
      if (records.position() == before && bytes.hasRemaining()) {
        throw new SSLException("the engine takes no bytes while it is in state " + needs);
      }
    } while (bytes.hasRemaining() && records.remaining() >= Buffers.RECORD_BYTES);
    out.write(records.flip());
  }

  private Status note(SSLEngineResult result) throws IOException {
    Status status = result.getStatus();
    if (status == Status.CLOSED) {
      throw new EOFException("TLS has ended");
    } else if (status == Status.BUFFER_OVERFLOW) {
      throw new SSLException("a record is too large");
    }
    needs = result.getHandshakeStatus();
    established |= needs == HandshakeStatus.FINISHED || needs == HandshakeStatus.NOT_HANDSHAKING;
    return status;
  }

  Bearer bearer() throws IOException {
    return credential.bearerOf(engine.getSession().getPeerCertificates()[0]);
  }

  /** Tells the other end that this is the end, or why the handshake has failed. */
  void close() throws IOException {
    engine.closeOutbound();
    engine.wrap(NOTHING, buffers.encrypted.clear());
    out.write(buffers.encrypted.flip());
  }
}
