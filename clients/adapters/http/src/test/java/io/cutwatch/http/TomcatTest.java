package io.cutwatch.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Library;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.Servlet;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TomcatTest extends ServletVerdicts {
  TomcatTest() {
    super(Container.TOMCAT);
  }

  @Test
  void theIntendedVersionIsTested() {
    Library.assertVersionOf(Servlet.class);
  }

  @Test
  void aRedirectLeavesOnlyWhenTheServletReturns() throws Exception {
    assertOrdered(
        302,
        (request, response, release) -> {
          response.sendRedirect("/elsewhere");
          release.run();
        });
  }

  @Test
  void aResponseLeavesOnlyAfterItsListenersHearOfTheCompletion() throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          AsyncContext later = request.startAsync();
          later.addListener(
              new AsyncListener() {
                @Override
                public void onComplete(AsyncEvent event) {
                  release.run();
                }

                @Override
                public void onTimeout(AsyncEvent event) {}

                @Override
                public void onError(AsyncEvent event) {}

                @Override
                public void onStartAsync(AsyncEvent event) {}
              });
          later.start(later::complete);
        });
  }

  @Test
  void aTextOfTheDeclaredLengthLeavesOnlyWhenTheServletReturns() throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          response.setContentLength(5);
          response.getWriter().print("hello");
          release.run();
        });
  }

  @Test
  void aForwardedResponseLeavesOnlyWhenTheServletReturns() throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          if (request.getDispatcherType() == DispatcherType.REQUEST) {
            request.getRequestDispatcher("/other").forward(request, response);
            release.run();
          }
        });
  }

  @Test
  void aTextFarBeyondItsDeclaredLengthIsStamped() throws Exception {
    assertOrdered(
        200,
        (request, response, release) -> {
          response.setContentLength(5);
          response.getWriter().print("x".repeat(40_000));
          release.run();
        });
  }

  @Test
  void theHeadOfALongPageIsStamped() throws Exception {
    assertLongPageIsStamped(
        HttpRequest.newBuilder().method("HEAD", HttpRequest.BodyPublishers.noBody()), 200);
  }

  @Test
  void aLongPageWhoseStatusHasNoBodyIsStamped() throws Exception {
    assertLongPageIsStamped(HttpRequest.newBuilder(), 304);
  }

  @Test
  void aLongPageThatCompressesWellIsStamped() throws Exception {
    assertLongPageIsStamped(HttpRequest.newBuilder().header("Accept-Encoding", "gzip"), 200);
  }

  @Test
  void aCompressedTextOfTheDeclaredLengthEndsOnlyWhenTheServletReturns() throws Exception {
    assertOrdered(
        HttpRequest.newBuilder().header("Accept-Encoding", "gzip"),
        (request, response, release) -> {
          response.setContentType("text/plain");
          response.setContentLength(4000);
          response.getWriter().print("x".repeat(4000));
          response.flushBuffer();
          release.run();
        },
        response -> assertThat(response.headers().firstValue("Content-Encoding")).hasValue("gzip"));
  }

  /** It has neither a length nor chunks, so only the connection's close ends it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneThatClosesItsConnection(boolean declaresLength) throws Exception {
    assertOrdered(
        HttpRequest.newBuilder().header("Accept-Encoding", "gzip"),
        (request, response, release) -> {
          response.setContentType("text/plain");
          response.setHeader("Connection", "close");
          if (declaresLength) {
            response.setContentLength(4000);
          }
          try (var body = response.getOutputStream()) {
            body.write(new byte[4000]);
          }
          release.run();
        },
        response -> assertThat(response.headers().firstValue("Content-Encoding")).hasValue("gzip"));
  }

  @Test
  @ExpectedToFail(
      value = "Tomcat uses sendfile, which it does not compress, only for an unwrapped response",
      withExceptions = AssertionError.class)
  void aLargeFileHasTheEncodingThatItWouldWithoutTheFilter() throws Exception {
    Container.writeFile();
    try (TestRun run = TestRun.start(List.of())) {
      assertThat(encodingOfTheFile(run.probe("site"))).isEqualTo(encodingOfTheFile(null));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Another filter may change a flag, so the response must be wrapped",
      withExceptions = AssertionError.class)
  void soHasOneBehindAFilterOfThePrograms() throws Exception {
    Container.writeFile();
    try (TestRun run = TestRun.start(List.of())) {
      Filter passing = (request, response, chain) -> chain.doFilter(request, response);
      assertThat(encodingOfTheFile(run.probe("site"), passing))
          .isEqualTo(encodingOfTheFile(null, passing));
    }
  }

  @Test
  void suchAFileIsStamped() throws Exception {
    Container.writeFile();
    try (TestRun run = TestRun.start(List.of(new WatchSpec("both", "up@site AND up@user", null)));
        Site site = Container.TOMCAT.start(run.probe("site"), (request, response) -> {})) {
      run.probe("site").flag("up").mark();
      Site.client(run.probe("user"))
          .send(
              HttpRequest.newBuilder(site.uri().resolve("/" + Container.FILE)).build(),
              BodyHandlers.discarding());
      run.probe("user").flag("up").mark();
      assertThat(run.finish().verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  /** Tomcat copies them in chunks, and the last leaves only after the request's listeners. */
  @Test
  void twoRangesOfItAreNotCoveredByThatStamp() throws Exception {
    Container.writeFile();
    try (TestRun run = TestRun.start(List.of());
        Site site = Container.TOMCAT.start(run.probe("site"), (request, response) -> {})) {
      HttpRequest request =
          HttpRequest.newBuilder(site.uri().resolve("/" + Container.FILE))
              .header("Range", "bytes=0-29999,100000-129999")
              .build();
      var response = Site.client(run.probe("user")).send(request, BodyHandlers.discarding());
      assertThat(response.statusCode()).isEqualTo(206);
      assertThat(response.headers().allValues("cutwatch-body")).doesNotContain("covered");
    }
  }

  private static List<String> encodingOfTheFile(@Nullable Probe probe, Filter... others)
      throws Exception {
    try (Site site = Container.TOMCAT.start(probe, (request, response) -> {}, others)) {
      HttpRequest request =
          HttpRequest.newBuilder(site.uri().resolve("/" + Container.FILE))
              .header("Accept-Encoding", "gzip")
              .build();
      return Site.client(null)
          .send(request, BodyHandlers.discarding())
          .headers()
          .allValues("Content-Encoding");
    }
  }

  private void assertLongPageIsStamped(HttpRequest.Builder question, int status) throws Exception {
    assertOrdered(
        question,
        (request, response, release) -> {
          response.setStatus(status);
          response.setContentType("text/plain");
          response.getOutputStream().write(new byte[40_000]);
          release.run();
        },
        response -> assertThat(response.statusCode()).isEqualTo(status));
  }
}
