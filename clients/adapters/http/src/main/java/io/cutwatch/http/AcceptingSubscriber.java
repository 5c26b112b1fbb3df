package io.cutwatch.http;

import io.cutwatch.http.internal.Incoming;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Accepts each piece of a body on arrival, before the application's subscriber has it. */
record AcceptingSubscriber<T>(BodySubscriber<T> body, Incoming response)
    implements BodySubscriber<T> {
  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    body.onSubscribe(subscription);
  }

  @Override
  public void onNext(List<ByteBuffer> bytes) {
    response.pieceArrived();
    body.onNext(bytes);
  }

  @Override
  public void onComplete() {
    response.pieceArrived();
    body.onComplete();
  }

  @Override
  public void onError(Throwable failure) {
    response.brokeOff();
    body.onError(failure);
  }

  @Override
  public CompletionStage<T> getBody() {
    return body.getBody();
  }
}
