package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Boardless;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletException;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds in every container. The token is released just before the headers leave. */
@Timeout(60)
abstract class ServletVerdicts {
  private final Container container;

  ServletVerdicts(Container container) {
    this.container = container;
  }

  interface Answer {
    void give(HttpServletRequest request, HttpServletResponse response, Runnable release)
        throws IOException, ServletException;
  }

  @Test
  void aRequestIsAcceptedBeforeTheServletRuns() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site site =
              container.start(handover.taker(), (request, response) -> handover.take())) {
            handover.release();
            site.get(Site.client(handover.giver()));
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "return, hello",
    "flush, hello",
    "close, hello",
    "declare the length, hello",
    "reset, ''"
  })
  void aWriterIsStampedHoweverItIsCommitted(String how, String body) throws Exception {
    assertOrdered(
        (request, response, release) -> {
          PrintWriter writer = response.getWriter();
          writer.print("hello");
          release.run();
          switch (how) {
            case "flush" -> response.flushBuffer();
            case "close" -> writer.close();
            case "declare the length" -> response.setHeader("content-length", "5");
            case "reset" -> response.reset();
            default -> {}
          }
        },
        response -> assertThat(response.body()).isEqualTo(body));
  }

  @ParameterizedTest
  @CsvSource({"5, false", "100000, false", "100000, true"})
  void aWriteThatCommitsIsStamped(int length, boolean included) throws Exception {
    assertOrdered(
        (request, response, release) -> {
          response.setContentLength(length);
          if (included && request.getDispatcherType() == DispatcherType.REQUEST) {
            request.getRequestDispatcher("/part").include(request, response);
            return;
          }
          response.getOutputStream().write('x');
          release.run();
          response.getOutputStream().write(new byte[length - 1]);
        },
        response -> assertThat(response.body()).hasSize(length));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatARequestsListenerDoesAtItsEndIsStamped(boolean asynchronous) throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          request.setAttribute(Container.AT_THE_END, release);
          response.getWriter().print("hello");
          if (asynchronous) {
            request.startAsync().complete();
          }
        });
  }

  @Test
  void aRedirectIsStamped() throws Exception {
    assertOrdered(
        302,
        (request, response, release) -> {
          release.run();
          response.sendRedirect("/elsewhere");
        });
  }

  @Test
  @Tag("servlet-6.1")
  void aRedirectWithAStatusIsStamped() throws Exception {
    assertOrdered(
        308,
        (request, response, release) -> {
          release.run();
          response.sendRedirect("/elsewhere", 308);
        });
  }

  @Test
  void anErrorLeavesOnlyWhenTheServletReturns() throws Exception {
    assertOrdered(
        409,
        (request, response, release) -> {
          response.sendError(409);
          release.run();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientInAnotherLibraryNeedsOnlyTheOneHeader(boolean includes) throws Exception {
    assertOutcome(
        handover -> {
          Container.Servlet servlet =
              (request, response) -> {
                if (!includes) {
                  response.sendError(409);
                  handover.release();
                } else if (request.getDispatcherType() == DispatcherType.REQUEST) {
                  request.getRequestDispatcher("/part").include(request, response);
                } else {
                  handover.release();
                  response.getOutputStream().write(new byte[100_000]);
                }
              };
          try (Site site = container.start(handover.giver(), servlet)) {
            site.getInAnotherLibrary(requireNonNull(handover.taker()));
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void anExceptionIsStamped() throws Exception {
    assertOrdered(
        500,
        (request, response, release) -> {
          release.run();
          throw new IllegalStateException("a failure that the test planted");
        });
  }

  @ParameterizedTest
  @CsvSource({
    "complete later, 200",
    "complete and go on, 200",
    "send an error and complete, 409",
    "send an error and dispatch, 409",
    "answer through the context, 200",
    "dispatch, 200",
    "complete when read, 200",
    "complete when writable, 200"
  })
  void anAsynchronousResponseIsStamped(String how, int status) throws Exception {
    assertOrdered(
        status,
        (request, response, release) -> {
          if (request.getDispatcherType() == DispatcherType.ASYNC) {
            release.run();
            return;
          }
          AsyncContext later = request.startAsync();
          switch (how) {
            case "complete later" -> later.start(() -> inTurn(release, later::complete));
            case "complete and go on" -> inTurn(later::complete, release);
            case "send an error and complete" -> {
              response.sendError(409);
              inTurn(release, later::complete);
            }
            case "send an error and dispatch" -> {
              response.sendError(409);
              inTurn(release, later::dispatch);
            }
            case "answer through the context" -> {
              release.run();
              later.getResponse().flushBuffer();
              later.complete();
            }
            case "dispatch" -> later.dispatch();
            case "complete when read" ->
                request
                    .getInputStream()
                    .setReadListener(
                        new WhenReady(request, () -> inTurn(later::complete, release)));
            case "complete when writable" ->
                response
                    .getOutputStream()
                    .setWriteListener(
                        new WhenReady(request, () -> inTurn(later::complete, release)));
            default -> throw new AssertionError(how);
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"before complete, 200", "after complete, 200", "in the servlet, 500"})
  void aTimeoutIsStamped(String released, int status) throws Exception {
    assertOrdered(
        status,
        (request, response, release) -> {
          AsyncContext later = request.startAsync();
          // Jetty drops a timeout that fires before it has stored the timer's task.
          later.setTimeout(500);
          switch (released) {
            case "before complete" ->
                later.addListener(new OnTimeout(context -> inTurn(release, context::complete)));
            case "after complete" ->
                later.addListener(new OnTimeout(context -> inTurn(context::complete, release)));
            default -> release.run();
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aBodyInPiecesIsStampedOrFromAnotherHostADoubt(boolean dispatches, boolean isRemote)
      throws Exception {
    Handover.Program program =
        handover -> {
          Container.Servlet servlet =
              (request, response) -> {
                response.flushBuffer();
                if (dispatches && request.getDispatcherType() == DispatcherType.REQUEST) {
                  request.startAsync().dispatch();
                } else {
                  handover.release();
                  response.getWriter().print("yours");
                }
              };
          ask(isRemote ? Boardless.of(handover.giver()) : handover.giver(), servlet, handover);
        };
    if (isRemote) {
      Handover.assertGapAtTaker(program, 0);
    } else {
      assertOutcome(program, Verdict.NEVER_HELD, 0);
    }
  }

  @Test
  void aLargeBodyFromAnotherHostIsOrderedAfterAnEarlierRelease() throws Exception {
    assertOutcome(
        handover ->
            ask(
                Boardless.of(handover.giver()),
                (request, response) -> {
                  handover.release();
                  response.getOutputStream().write(new byte[3_000_000]);
                },
                handover),
        Verdict.NEVER_HELD,
        0);
  }

  /** Such a response leaves no doubt on any host. */
  @ParameterizedTest
  @ValueSource(strings = {"return", "close", "length", "length, flush"})
  void anOrdinaryResponseIsCoveredByItsHeaders(String how) throws Exception {
    Container.Servlet servlet =
        (request, response) -> {
          if (how.contains("length")) {
            response.setContentLength(5);
          }
          response.getOutputStream().write(new byte[5]);
          if (how.contains("flush")) {
            response.flushBuffer();
          } else if (how.equals("close")) {
            response.getOutputStream().close();
          }
        };
    try (TestRun run = TestRun.start(List.of());
        Site site = container.start(run.probe("site"), servlet)) {
      assertThat(site.get(Site.client(null)).headers().firstValue("cutwatch-body"))
          .hasValue("covered");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream", "reader", "parameter"})
  void aStreamedRequestIsADoubt(String how) throws Exception {
    Handover.assertGapAtTaker(
        handover -> {
          Container.Servlet servlet =
              (request, response) -> {
                String said =
                    switch (how) {
                      case "stream" -> new String(request.getInputStream().readAllBytes(), UTF_8);
                      case "reader" -> request.getReader().readLine();
                      default -> "token=" + request.getParameter("token");
                    };
                assertThat(said).isEqualTo("token=yours");
                handover.take();
              };
          try (Site site = container.start(handover.taker(), servlet)) {
            site.upload(Site.client(handover.giver()), handover::release);
          }
        },
        0);
  }

  @ParameterizedTest
  @CsvSource({"NEVER, DETECTED", "NORMAL, INCOMPLETE"})
  void aRequestIsADoubtOnlyIfItMayHaveFollowedARedirect(HttpClient.Redirect policy, Verdict verdict)
      throws Exception {
    assertOutcome(
        handover -> {
          try (Site site =
              container.start(handover.taker(), (request, response) -> handover.take())) {
            var client =
                Site.client(handover.bystander(), HttpClient.newBuilder().followRedirects(policy));
            handover.release();
            site.get(client);
          }
        },
        verdict,
        0);
  }

  @Test
  void aLengthThatAnIncludeDeclaresIsNotThatOfThePage() throws Exception {
    assertOrdered(
        (request, response, release) -> {
          if (request.getDispatcherType() == DispatcherType.INCLUDE) {
            response.setHeader("Content-Length", "4");
            response.getOutputStream().write("head".getBytes(UTF_8));
            return;
          }
          request.getRequestDispatcher("/heading").include(request, response);
          response.flushBuffer();
          release.run();
          response.getOutputStream().write("rest".getBytes(UTF_8));
        },
        response -> assertThat(response.body()).isEqualTo("headrest"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"reset", "resetBuffer", "forward", "forward by name"})
  void aDiscardedWriteIsNotTheBody(String how) throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          if (request.getDispatcherType() == DispatcherType.REQUEST) {
            response.getOutputStream().write(new byte[5]);
            if (discardsAndEnds(how, request, response)) {
              return;
            }
          }
          response.setContentLength(5);
          response.flushBuffer();
          release.run();
          response.getOutputStream().write(new byte[5]);
        });
  }

  /** Discards what is buffered, and returns whether a forward has then given the answer. */
  static boolean discardsAndEnds(
      String how, HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    switch (how) {
      case "reset" -> response.reset();
      case "resetBuffer" -> response.resetBuffer();
      case "forward" -> request.getRequestDispatcher("/view").forward(request, response);
      default -> request.getServletContext().getNamedDispatcher("test").forward(request, response);
    }
    return how.startsWith("forward");
  }

  @ParameterizedTest
  @ValueSource(ints = {8191, 8192, 20_000, 32_767, 40_000})
  void aPrintedLineIsFramedAsWithoutTheFilter(int length) throws Exception {
    unchangedAnswer(
        HttpRequest.newBuilder(),
        (request, response) -> response.getOutputStream().println("x".repeat(length)));
  }

  @Test
  void whatASupplierOfTrailersDoesIsStamped() throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          Supplier<Map<String, String>> trailers =
              () -> {
                release.run();
                return Map.of();
              };
          response.setTrailerFields(trailers);
          assertThat(response.getTrailerFields()).isSameAs(trailers);
          response.getWriter().print("hello");
        });
  }

  @Test
  void aReaderGoesOnAfterADispatch() throws Exception {
    String rows = "a row\n".repeat(3000);
    Container.Servlet servlet =
        (request, response) -> {
          if (request.getDispatcherType() == DispatcherType.REQUEST) {
            request.getReader().readLine();
            request.startAsync().dispatch();
          } else {
            response.getWriter().print(request.getReader().lines().count());
          }
        };
    var upload = HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(rows));
    assertThat(unchangedAnswer(upload, servlet).body()).isEqualTo("2999");
  }

  @ParameterizedTest
  @ValueSource(strings = {"by path", "by name", "wrapped"})
  void aFailureAfterAForwardHasTheStatusThatItWouldWithoutTheFilter(String how) throws Exception {
    Container.Servlet servlet =
        (request, response) -> {
          if (request.getDispatcherType() != DispatcherType.REQUEST) {
            response.getWriter().print("paid");
            return;
          }
          var view =
              how.equals("by name")
                  ? request.getServletContext().getNamedDispatcher("test")
                  : request.getRequestDispatcher("/view");
          view.forward(
              request, how.equals("wrapped") ? new HttpServletResponseWrapper(response) : response);
          throw new IllegalStateException("a failure that the test planted");
        };
    try (TestRun run = TestRun.start(List.of())) {
      assertThat(statusOf(run.probe("site"), servlet)).isEqualTo(statusOf(null, servlet));
    }
  }

  /** Reads no body, since the container may cut the connection after the headers. */
  private int statusOf(@Nullable Probe probe, Container.Servlet servlet) throws Exception {
    try (Site site = container.start(probe, servlet)) {
      return ((HttpURLConnection) site.uri().toURL().openConnection()).getResponseCode();
    }
  }

  /** Asserts that the filter changes neither the status, nor the length, nor the body. */
  HttpResponse<String> unchangedAnswer(HttpRequest.Builder question, Container.Servlet servlet)
      throws Exception {
    try (TestRun run = TestRun.start(List.of())) {
      HttpResponse<String> plain = answer(null, question, servlet);
      HttpResponse<String> stamped = answer(run.probe("site"), question, servlet);
      assertThat(stamped.statusCode()).isEqualTo(plain.statusCode());
      assertThat(stamped.headers().allValues("Content-Length"))
          .isEqualTo(plain.headers().allValues("Content-Length"));
      assertThat(stamped.body()).isEqualTo(plain.body());
      return stamped;
    }
  }

  private HttpResponse<String> answer(
      @Nullable Probe probe, HttpRequest.Builder question, Container.Servlet servlet)
      throws Exception {
    try (Site site = container.start(probe, servlet)) {
      return Site.client(null)
          .send(question.uri(site.uri()).build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private void ask(@Nullable Probe probe, Container.Servlet servlet, Handover handover)
      throws Exception {
    try (Site site = container.start(probe, servlet)) {
      site.get(Site.client(handover.taker()));
      handover.take();
    }
  }

  @Test
  void aFlushedPageThatCouldHaveBeenCompressedButWasNotShowsTheOverlap() throws Exception {
    assertOutcome(
        handover -> {
          CountDownLatch posted = new CountDownLatch(1);
          Container.Servlet servlet =
              (request, response) -> {
                response.setContentLength(5);
                response.getWriter().print("yours");
                response.flushBuffer();
                handover.release();
                response.flushBuffer(); // Posts a stamp, as the return would.
                posted.countDown();
              };
          try (Site site = container.start(handover.giver(), servlet)) {
            Site.client(handover.taker())
                .send(
                    HttpRequest.newBuilder(site.uri()).header("Accept-Encoding", "gzip").build(),
                    headers -> {
                      Handover.await(posted);
                      return HttpResponse.BodySubscribers.discarding();
                    });
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void aResponseThatLeftBeforeTheReleaseShowsTheOverlap() throws Exception {
    assertLeavesAtOnce((request, response) -> response.flushBuffer());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/front", "/worker", "/front?given", "/worker?given"})
  void aServletSeesWhatItWouldWithoutTheFilter(String path) throws Exception {
    try (TestRun run = TestRun.start(List.of())) {
      assertThat(whatAServletSees(run.probe("site"), path))
          .startsWith("resumed")
          .isEqualTo(whatAServletSees(null, path));
    }
  }

  private String whatAServletSees(@Nullable Probe probe, String path) throws Exception {
    Container.Servlet servlet =
        (request, response) -> {
          if (request.getDispatcherType() == DispatcherType.ASYNC) {
            response.setLocale(Locale.GERMANY);
            response.getWriter().printf("resumed at %s %.1f ", request.getRequestURI(), 0.5);
            response.getWriter().print(response.getWriter().equals(response.getWriter()));
            response.getWriter().print(request.getAttribute("seen"));
          } else if (request.getRequestURI().equals("/front")) {
            request.getRequestDispatcher("/worker").forward(request, response);
          } else {
            AsyncContext later =
                request.getQueryString() == null
                    ? request.startAsync()
                    : request.startAsync(request, response);
            request.setAttribute(
                "seen",
                List.of(
                    later.hasOriginalRequestAndResponse(),
                    later.getRequest().equals(request),
                    later.getResponse().equals(response),
                    later.equals(request.getAsyncContext())));
            later.dispatch();
          }
        };
    try (Site site = container.start(probe, servlet)) {
      HttpRequest request = HttpRequest.newBuilder(site.uri().resolve(path)).build();
      return Site.client(null).send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  /** The servlet keeps the token until the client, having had the headers, has taken it. */
  void assertLeavesAtOnce(Container.Servlet servlet) throws Exception {
    assertOutcome(
        handover -> {
          try (Site site =
              container.start(
                  handover.giver(),
                  (request, response) -> {
                    servlet.serve(request, response);
                    handover.awaitTaken();
                    handover.release();
                  })) {
            Site.client(handover.taker())
                .send(
                    site.request(),
                    headers -> {
                      handover.take();
                      return HttpResponse.BodySubscribers.discarding();
                    });
          }
        },
        Verdict.DETECTED,
        0);
  }

  void assertOrdered(int status, Answer answer) throws Exception {
    assertOrdered(answer, response -> assertThat(response.statusCode()).isEqualTo(status));
  }

  private void assertOrdered(Answer answer, Consumer<HttpResponse<String>> check) throws Exception {
    assertOrdered(HttpRequest.newBuilder(), answer, check);
  }

  void assertOrdered(
      HttpRequest.Builder question, Answer answer, Consumer<HttpResponse<String>> check)
      throws Exception {
    Handover.Program program =
        handover -> {
          try (Site site =
              container.start(
                  handover.giver(),
                  (request, response) -> answer.give(request, response, handover::release))) {
            HttpResponse<String> response =
                Site.client(handover.taker())
                    .send(question.uri(site.uri()).build(), HttpResponse.BodyHandlers.ofString());
            handover.take();
            check.accept(response);
          }
        };
    assertOutcome(program, Verdict.NEVER_HELD, 0);
  }

  private static void inTurn(Runnable first, Runnable second) {
    first.run();
    second.run();
  }

  private record OnTimeout(Consumer<AsyncContext> action) implements AsyncListener {
    @Override
    public void onTimeout(AsyncEvent event) {
      action.accept(event.getAsyncContext());
    }

    @Override
    public void onComplete(AsyncEvent event) {}

    @Override
    public void onError(AsyncEvent event) {}

    @Override
    public void onStartAsync(AsyncEvent event) {}
  }

  private record WhenReady(HttpServletRequest request, Runnable action)
      implements ReadListener, WriteListener {
    @Override
    public void onDataAvailable() throws IOException {
      request.getInputStream().read();
    }

    @Override
    public void onAllDataRead() {
      action.run();
    }

    @Override
    public void onWritePossible() {
      action.run();
    }

    @Override
    public void onError(Throwable failure) {}
  }
}
