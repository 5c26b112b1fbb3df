package io.cutwatch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import java.io.PrintWriter;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JettyTest extends ServletVerdicts {
  JettyTest() {
    super(Container.JETTY);
  }

  /** Tomcat closes the connection instead. */
  @Test
  void anExceptionAfterStartAsyncIsStamped() throws Exception {
    assertOrdered(
        500,
        (request, response, release) -> {
          request.startAsync().setTimeout(1000);
          release.run();
          throw new IllegalStateException("a failure that the test planted");
        });
  }

  @Test
  void aWorkerMayAnswerAfterItsServletThrows() throws Exception {
    try (TestRun run = TestRun.start(List.of())) {
      assertThat(statusAfterAThrow(run.probe("server"))).isEqualTo(statusAfterAThrow(null));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static int statusAfterAThrow(@Nullable Probe probe) throws Exception {
    ScheduledExecutorService worker = Executors.newSingleThreadScheduledExecutor();
    Container.Servlet servlet =
        (request, response) -> {
          AsyncContext async = request.startAsync();
          async.setTimeout(0);
          worker.schedule(async::complete, 500, TimeUnit.MILLISECONDS);
          throw new IllegalStateException("a failure that the test planted");
        };
    try (Site site = Container.JETTY.start(probe, servlet)) {
      return site.get(Site.client(null)).statusCode();
    } finally {
      worker.shutdownNow();
    }
  }

  @Test
  void anErrorThatIsNeverCompletedIsStamped() throws Exception {
    assertOrdered(
        409,
        (request, response, release) -> {
          request.startAsync().setTimeout(1000);
          response.sendError(409);
          release.run();
        });
  }

  /** That is how a broadcaster of events learns that a subscriber has gone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterWhoseResponseHasEndedOnlyReportsAnError(boolean stamped) throws Exception {
    CompletableFuture<PrintWriter> subscriber = new CompletableFuture<>();
    Container.Servlet feed =
        (request, response) -> {
          AsyncContext async = request.startAsync();
          response.flushBuffer();
          subscriber.complete(response.getWriter());
          async.complete();
        };
    try (TestRun run = TestRun.start(List.of())) {
      try (Site site = Container.JETTY.start(stamped ? run.probe("server") : null, feed)) {
        assertThat(site.get(Site.client(null)).statusCode()).isEqualTo(200);
      }
      PrintWriter writer = subscriber.get();
      writer.println("tick");
      assertThat(writer.checkError()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET", "HEAD"})
  void aLargeFileKeepsItsLength(String method) throws Exception {
    Container.writeFile();
    var answer =
        unchangedAnswer(
            HttpRequest.newBuilder().method(method, HttpRequest.BodyPublishers.noBody()),
            (request, response) ->
                request.getRequestDispatcher("/" + Container.FILE).forward(request, response));
    assertThat(answer.headers().firstValue("Content-Length")).hasValue("200000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"resetBuffer", "forward", "forward by name"})
  @Tag("servlet-6.1")
  void aLengthFromBeforeAResetDoesNotEndACompressedBody(String how) throws Exception {
    assertOrdered(
        HttpRequest.newBuilder().header("Accept-Encoding", "gzip"),
        (request, response, release) -> {
          if (request.getDispatcherType() == DispatcherType.REQUEST) {
            response.setContentType("text/plain");
            response.setContentLength(9000);
            if (discardsAndEnds(how, request, response)) {
              return;
            }
          }
          response.getOutputStream().write(new byte[9000]);
          release.run();
        },
        answer -> assertThat(answer.headers().firstValue("Content-Encoding")).hasValue("gzip"));
  }

  @Test
  void aRedirectLeavesAtOnce() throws Exception {
    assertLeavesAtOnce((request, response) -> response.sendRedirect("/elsewhere"));
  }

  @Test
  void anErrorBeforeStartAsyncIsStamped() throws Exception {
    assertOrdered(
        409,
        (request, response, release) -> {
          response.sendError(409);
          request.startAsync().setTimeout(1000);
          release.run();
        });
  }

  @Test
  @Tag("servlet-6.1")
  void anErrorThatIsFlushedIsStamped() throws Exception {
    assertOrdered(
        409,
        (request, response, release) -> {
          response.sendError(409);
          release.run();
          response.getOutputStream().flush();
        });
  }

  @Test
  @Tag("servlet-6.1")
  void theAnswerToAWrongLengthIsADoubt() throws Exception {
    Handover.assertGapAtTaker(
        handover -> {
          Container.Servlet servlet =
              (request, response) -> {
                if (request.getDispatcherType() == DispatcherType.REQUEST) {
                  response.setContentLength(10);
                  handover.release();
                  request.getRequestDispatcher("/empty").forward(request, response);
                }
              };
          try (Site site = Container.JETTY.start(handover.giver(), servlet)) {
            assertThat(site.get(Site.client(handover.taker())).statusCode()).isEqualTo(500);
            handover.take();
          }
        },
        1);
  }
}
