package io.cutwatch.server;

import static io.cutwatch.api.Debugger.MAX_READ_BYTES;
import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Viewers ask for long stretches of history and stop reading, until one is refused. */
@Tag("slow")
class SlowViewersTest {
  private static final int HEAP_MIB = 512;

  private final List<HttpResponse<InputStream>> downloads = new ArrayList<>();
  private int statusOnMainPort;

  @BeforeEach
  @Timeout(300)
  void askOnTheMainPortMeanwhile(@TempDir Path root) throws Exception {
    Path files = root.resolve("viewers");
    ViewerFiles.create(files, List.of("localhost"));
    String login = "viewer:" + Files.readString(files.resolve(ViewerFiles.PASSWORD)).strip();
    HttpClient client = HttpClient.newBuilder().sslContext(trusting(files)).build();
    try (var node = new ChildJvm(SmallNode.class, HEAP_MIB, root)) {
      List<String> urls = node.awaitReady();
      var main = HttpRequest.newBuilder(URI.create(urls.get(0))).build();
      var viewer =
          HttpRequest.newBuilder(URI.create(urls.get(1)))
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
              .build();
      assertThat(client.send(main, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
      int status;
      do {
        var download = client.send(viewer, HttpResponse.BodyHandlers.ofInputStream());
        downloads.add(download);
        status = download.statusCode();
      } while (status == 200 && downloads.size() < 64);
      assertThat(status).isEqualTo(503);
      statusOnMainPort = client.send(main, HttpResponse.BodyHandlers.discarding()).statusCode();
    } finally {
      for (var download : downloads) {
        download.body().close();
      }
    }
  }

  @Test
  void theMainPortStillAnswers() {
    assertThat(statusOnMainPort).isEqualTo(200);
  }

  private static SSLContext trusting(Path files) throws IOException, GeneralSecurityException {
    KeyStore anchors = KeyStore.getInstance("PKCS12");
    anchors.load(null, null);
    try (InputStream in = Files.newInputStream(files.resolve(ViewerFiles.CERTIFICATE))) {
      anchors.setCertificateEntry(
          "viewers", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(anchors);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  /** Serves one long history, and gives its address on each port. */
  static final class SmallNode {
    private SmallNode() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path root = Path.of(arguments[0]);
      try (var cluster = new TestCluster(root, 1, null, root.resolve("viewers"))) {
        cluster.startShipper();
        cluster.client.startRun("r", RunStart.watching(List.of()));
        try (Probe probe = cluster.probe("r", "a")) {
          for (int key = 0; key < MAX_READ_BYTES / 100; key++) {
            probe.keyedFlag("lock").set("k".repeat(100) + key, true);
            probe.keyedFlag("lock").set("k".repeat(100) + key, false);
          }
        }
        eventually(
            "it is stored",
            () ->
                cluster.client.histories("r").stream().anyMatch(h -> h.length() >= MAX_READ_BYTES));
        String history = cluster.client.histories("r").get(0).history();
        String target =
            HttpNode.target(
                "/api/history", "run", "r", "history", history, "length", MAX_READ_BYTES);
        ChildJvm.serve(
            root,
            "http://" + cluster.addresses.get(0) + target,
            "https://localhost:" + cluster.viewersPort(0) + target);
      }
    }
  }
}
