package io.cutwatch.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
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
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A cluster with a credential, as a viewer who lacks that credential sees it. */
@Timeout(180)
@Isolated
class ViewerPageTest {
  private static final RunStart START =
      RunStart.watching(List.of(new WatchSpec("clash", "up@a AND up@b", null)));

  @TempDir Path root;
  private Path files;
  private String password;
  private Certificate certificate;

  @BeforeEach
  void createFiles() throws Exception {
    files = root.resolve("viewers");
    ViewerFiles.create(files, List.of("localhost", "db1"));
    password = Files.readString(files.resolve(ViewerFiles.PASSWORD)).strip();
    try (InputStream in = Files.newInputStream(files.resolve(ViewerFiles.CERTIFICATE))) {
      certificate = CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }

  @Test
  void aViewerReadsUnderTheNodesNameAndCanDoNothingElse() throws Exception {
    try (TestCluster cluster = start(1)) {
      cluster.client.startRun("r", START);
      String node = "localhost:" + cluster.viewersPort(0);
      for (String path : List.of("/", "/api/report?run=r", "/metrics")) {
        assertThat(status("GET", node + path, password)).as(path).isEqualTo(200);
        assertThat(status("GET", node + path, "wrong")).as(path).isEqualTo(401);
      }
      assertThat(status("DELETE", node + "/api/runs?run=r", password)).isEqualTo(403);
      assertThat(status("POST", node + "/api/finish?run=r", password)).isEqualTo(403);
      assertThat(status("GET", node + "/peer/health", password)).isEqualTo(404);
      assertThat(cluster.client.runs()).extracting(RunInfo::finished).containsExactly(false);

      String unlisted = "127.0.0.1:" + cluster.viewersPort(0);
      assertThatThrownBy(() -> status("GET", unlisted, password)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void thePageNeverLooksHealthyWhenItIsNot(@TempDir Path temporary) throws Exception {
    byte[] key =
        MessageDigest.getInstance("SHA-256").digest(certificate.getPublicKey().getEncoded());
    String trust =
        "--ignore-certificate-errors-spki-list=" + Base64.getEncoder().encodeToString(key);
    try (var browser = new Browser(temporary, trust);
        TestCluster cluster = start(3)) {
      cluster.client.startRun("soak", START);
      browser.open("https://viewer:" + password + "@localhost:" + cluster.viewersPort(0));
      browser.await("#health", "No shipper feeds this run");
      assertThat(browser.text("#this-run")).contains("soak", "live", "read-only");

      cluster.startShipper();
      try (Probe a = cluster.probe("soak", "a");
          Probe b = cluster.probe("soak", "b")) {
        List.of(a, b).forEach(probe -> probe.flag("up"));
        browser.clickLink("clash");
        browser.await("#health", "Keeping up");
        browser.await("#watches", "not so far");
        browser.await("#watches", "lag 0 B");
        assertThat(browser.countShown("#add-watch, [data-action=rearm]")).isZero();

        cluster.stopShipper();
        browser.await("#health", "No shipper on host");
        assertThat(browser.text("#watches")).contains("not known").doesNotContain("lag 0 B");
        browser.screenshot("no-shipper");
      }
      cluster.client.finishRun("soak", RunFinish.of(List.of("a", "b")));
      browser.await("#watches .gap", "cutwatch abandon RUN --host NAME");
      browser.screenshot("gaps");
      cluster.startShipper();
      browser.await("#health", "Verdicts are final");

      cluster.stop(1);
      browser.await("#health", cluster.addresses.get(1) + " down");
      assertThat(browser.text("#pulse")).isEqualTo("2 of 3 nodes up");
      cluster.stop(0);
      browser.await("#health", "This node does not answer");
      assertThat(browser.text("#pulse, #cluster")).doesNotContain(" up", "leader", "connected");
      assertThat(browser.count("#health a")).isEqualTo(2);
      browser.screenshot("no-node");

      browser.open("https://viewer:" + password + "@localhost:" + cluster.viewersPort(2));
      browser.await("#cluster", "without a majority");
      assertThat(browser.count("header.bad")).isEqualTo(1);
      cluster.start(0, NodeConfig.Start.RESTART);
      browser.await("#watches", "never-held");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void badFilesAreRefusedAndGoodOnesNeverReplaced() throws IOException {
    assertThatThrownBy(() -> ViewerFiles.create(files, List.of("db1")))
        .hasMessageContaining("not empty");
    assertThatThrownBy(() -> ViewerFiles.create(root.resolve("other"), List.of("db1:7400")))
        .hasMessageContaining("without a port");
    Files.writeString(files.resolve("key.pem"), "junk");
    assertThatThrownBy(() -> ViewerFiles.load(files, 1)).hasMessageContaining("key.pem");
    Files.writeString(files.resolve(ViewerFiles.PASSWORD), "\n");
    assertThatThrownBy(() -> ViewerFiles.load(files, 1)).hasMessageContaining("under 16");
  }

  private TestCluster start(int size) {
    return new TestCluster(root, size, CredentialGenerator.create(root.resolve("secret")), files);
  }

  /** As a client that trusts only the viewers' certificate, and checks the host's name. */
  private int status(String method, String target, String secret)
      throws IOException, GeneralSecurityException, InterruptedException {
    KeyStore anchors = KeyStore.getInstance("PKCS12");
    anchors.load(null, null);
    anchors.setCertificateEntry("viewers", certificate);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(anchors);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    String basic = Base64.getEncoder().encodeToString(("viewer:" + secret).getBytes(UTF_8));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + target))
            .header("Authorization", "Basic " + basic)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    HttpClient client = HttpClient.newBuilder().sslContext(tls).build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
