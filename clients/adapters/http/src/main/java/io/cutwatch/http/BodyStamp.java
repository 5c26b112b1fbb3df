package io.cutwatch.http;

import io.cutwatch.probe.Probe;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/**
 * A second header of a response, with the stamp of the moment when its body began to leave. The
 * client accepts it with the body's first bytes.
 */
final class BodyStamp {
  static final String HEADER = "cutwatch-body-stamp";

  /** Follows the stamp if the body went on after it. */
  private static final String UNFINISHED = ";unfinished";

  private BodyStamp() {}

  static String now(Probe probe, boolean coversWholeBody) {
    return probe.stampText() + (coversWholeBody ? "" : UNFINISHED);
  }

  static <T> BodySubscriber<T> acceptingBefore(BodySubscriber<T> body, Probe probe, String header) {
    return new BodySubscriber<>() {
      private boolean accepted;

      private void accept() {
        if (!accepted) {
          accepted = true;
          probe.acceptText(header.replace(UNFINISHED, ""));
          if (header.endsWith(UNFINISHED)) {
            probe.acceptText(null);
          }
        }
      }

      @Override
      public void onNext(List<ByteBuffer> bytes) {
        accept();
        body.onNext(bytes);
      }

      @Override
      public void onComplete() {
        accept();
        body.onComplete();
      }

      @Override
      public void onError(Throwable failure) {
        accept();
        body.onError(failure);
      }

      @Override
      public void onSubscribe(Flow.Subscription subscription) {
        body.onSubscribe(subscription);
      }

      @Override
      public CompletionStage<T> getBody() {
        return body.getBody();
      }
    };
  }
}
