# Bugs

Each page says how one bug showed, what caused it, and how it was mended and tested. The
[known issues](../../docs/known-issues.md) list those that are still open. Within a section, pages are in the order of
their file names.

## gRPC

- [Cancelling a call to a paused server took 2 s](T8-grpc-cancel-waits.md)
- [An interceptor that only logs hid an overlap](W7-grpc-logging-interceptor.md)
- [Blocking calls hung when their callers filled the channel's executor](grpc-blocking-calls-hang-on-channels-pool.md)
- [The half-close of an empty blocking stream did not leave](grpc-blocking-half-close-never-leaves.md)
- [A call was stamped before its credentials ran](grpc-call-credentials-false-alarm.md)
- [Call credentials did not see their caller](grpc-call-credentials-lose-their-caller.md)
- [A cancellation that raced with its call's credentials was a false alarm](grpc-cancel-races-with-credentials.md)
- [Leaving a blocking stream sent about 60 notices](grpc-cancel-sends-sixty-notices.md)
- [A cancellation before a shutdown lost its stamp](grpc-cancel-then-shutdown-false-alarm.md)
- [A cancelled request was still sent](grpc-cancelled-call-still-runs.md)
- [A channel that failed over by itself gave a false alarm](grpc-channel-failover-false-alarm.md)
- [A call that its context cancelled ended with another status](grpc-context-cancel-changes-status.md)
- [Credentials hid a race](grpc-credentials-hide-race.md)
- [An envelope took a request over a proxy's limit in a graceful shutdown](grpc-drain-envelope-over-proxy-limit.md)
- [An envelope cut a message short for some marshallers](grpc-envelope-cuts-message-short.md)
- [The adapter answered a handler's exception before the server's interceptor could](grpc-error-status-becomes-unknown.md)
- [A handler's exception in a retried call was a gap](grpc-exception-after-retry-is-a-gap.md)
- [A blocking stream hung if its first notice could not be started](grpc-failed-notice-hangs-blocking-stream.md)
- [A graceful shutdown during an upload of round chunks makes the run incomplete](grpc-graceful-shutdown-makes-upload-a-gap.md)
- [A stamp was one more request, so an upload hung or was refused](grpc-half-close-stamp-is-an-extra-request.md)
- [An upload of 1,024-byte messages was 20 times slower](grpc-kilobyte-messages-crawl.md)
- [An envelope took a message over gRPC's limit](grpc-largest-message-refused.md)
- [gRPC took localhost for one server](grpc-localhost-with-several-addresses.md)
- [A gRPC request whose stamp was lost gave a false alarm](grpc-lost-request-stamp-false-alarm.md)
- [A notice spent its call's one-time token](grpc-notice-spends-one-time-token.md)
- [A server's DEADLINE_EXCEEDED was taken for the client's own](grpc-passed-on-deadline-status-false-alarm.md)
- [Under an agent, a handler saw a cancellation before its stamp](grpc-polled-cancellation-under-agent.md)
- [The replay header took a stream's metadata past 8 KiB](grpc-replay-header-too-large.md)
- [gRPC's retry replayed envelopes to a server without the adapter](grpc-retry-gives-envelopes-to-plain-server.md)
- [A retry of a gRPC stream hid an overlap](grpc-retry-hides-overlap.md)
- [A late answer to a failed attempt took its retry's envelopes away](grpc-retry-late-answer-is-gap.md)
- [A step that was sent just as gRPC retried lost its stamp](grpc-retry-races-with-next-step.md)
- [An upload that reused its buffer sent the wrong bytes](grpc-reused-buffer-corrupts-upload.md)
- [A gRPC handler never heard the events that it triggered](grpc-server-events-dropped.md)
- [The notice that tries a limit can make a proxy drop its connection](grpc-size-notice-kills-connection.md)
- [A notice's spare token revoked its call's](grpc-spare-token-revokes-the-calls.md)
- [At a server's limit on concurrent streams, gRPC streams stall](grpc-stream-limit-stalls-every-stream.md)
- [A status that was thrown at a lost half-close left a gap](grpc-thrown-status-in-drain-is-gap.md)
- [A flag that fell between a unary `onNext` and `onCompleted` was a false alarm](grpc-unary-response-stamped-too-early.md)
- [Streams that wait for `onReady` hung on the common pool](grpc-upload-hangs-on-common-pool.md)

## Kafka

- [`close(1 s)` took 11 s while the broker was away](T8-kafka-close-waits.md)
- [A flag that falls between `send` and the commit is a false alarm](W5-kafka-transaction.md)
- [A handover's stamp was lost while the broker was away](W6-broker-away-at-handover.md)
- [Copying a Kafka batch hid an overlap](W7-kafka-batch-copied.md)
- [A short `default.api.timeout.ms` dropped every handover's stamp](kafka-api-timeout-drops-every-stamp.md)
- [A buffer of several Kafka batches hid an overlap](kafka-buffer-across-polls-hides-overlap.md)
- [A copied record that was known only by its topic was never accepted](kafka-copied-batch-by-topic-false-alarm.md)
- [A batch that was copied partition by partition hid an overlap](kafka-copy-by-partitions-hides-overlap.md)
- [A transaction that an earlier run left in a topic was a gap](kafka-earlier-runs-transaction-is-gap.md)
- [An expelled Kafka member erased its successor's stamp](kafka-expelled-member-erases-successor.md)
- [A new owner's first read took the stamp of an expelled member](kafka-first-read-hides-expelled-owner.md)
- [Two groups shared one key if a config provider named them](kafka-group-from-provider-false-alarm.md)
- [A Kafka consumer that closed with no callback owned its partitions for ever](kafka-interrupted-close-false-alarm.md)
- [A kill and then a join gave a false alarm between healthy Kafka members](kafka-kill-then-join-false-alarm.md)
- [In a run, Kafka refused a record that it takes outside one](kafka-largest-record-refused.md)
- [A late stamp of a loss was refused, though it was taken before the assignment](kafka-late-lost-stamp-false-alarm.md)
- [Reading a buffered Kafka record cancelled the stamp of another consumer's](kafka-older-record-cancels-a-newer-one.md)
- [A Kafka record with no room for a mark was a false alarm](kafka-record-with-no-room-for-a-mark.md)
- [The owner of a topic that was created again overlaps with the earlier ones](kafka-recreated-topic-false-alarm.md)
- [Refusing an expelled member's stamp lost those of the owners before it](kafka-refused-stamp-takes-earlier-owners.md)
- [A Kafka listener that threw made `NOT owns` a false alarm](kafka-listener-leaves-flag-unsure.md)
- [A revocation that Kafka repeated after an exception had no stamp](kafka-repeated-revoke-false-alarm.md)
- [One silent bootstrap broker lost stamps](kafka-silent-bootstrap-broker.md)
- [Records that were skipped by their topic filled the consumer's heap](kafka-skipped-records-fill-heap.md)
- [A Kafka test waited for a stamp that the broker had refused](kafka-test-outruns-its-topic.md)
- [Two Kafka clusters with the same group and topic share one key](kafka-two-clusters-one-key.md)
- [A new owner's wait took the stamp of an expelled member](kafka-wait-hides-expelled-owner.md)
- [After a wakeup in an eager revocation, a flag stayed true](kafka-wakeup-in-eager-revoke.md)
- [A revocation that `wakeup` cut short was stamped too early](kafka-wakeup-in-revoke-false-alarm.md)
- [The OpenTelemetry agent misses a Kafka record that is read by index](otel-agent-kafka-by-index-false-alarm.md)

## Curator

- [Closing a latch waited 10 s for ZooKeeper](T8-latch-close-waits.md)
- [A handover's stamp was lost while ZooKeeper was away](W6-zookeeper-away-at-handover.md)
- [A Curator release was retried ahead of its stamp](curator-busy-event-thread-false-alarm.md)
- [Locks under two ZooKeeper chroots are a false alarm](curator-chroots-share-one-key.md)
- [Curator's leases in one process counted as one hold](curator-leases-one-hold.md)
- [One lock, reached through two namespaces, is a false alarm](curator-namespace-splits-stamps.md)
- [The Curator adapter threw on a client from `usingNamespace(null)`](curator-null-namespace-throws.md)
- [A lock that was released through a second wrapper kept its flag](curator-second-wrapper-never-releases.md)
- [Threads that shared a Curator multi-lock left its flag true](curator-shared-multilock-flag-sticks.md)
- [A clean shutdown during a restart of ZooKeeper was reported as two leaders](curator-shutdown-in-brief-outage-false-alarm.md)
- [A short stall of ZooKeeper left a gap at a timed acquire](curator-timed-lock-gap.md)
- [One Curator client lowered the flag under another's hold](curator-two-clients-lower-one-flag.md)
- [A leadership that a suspension ended had no stamp](latch-reconnect-then-kill-is-false-alarm.md)
- [A semaphore's timeout became a lease](lease-timeout-becomes-a-lease.md)
- [Every node verified the same trim, the racers too](racers-all-take-evidence.md)
- [Closing the client raced with a selector's stamp](selector-shutdown-as-documented-is-false-alarm.md)

## HTTP and OpenTelemetry

- [A flag that fell between the headers and the body was a false alarm](W5-http-streamed-body.md)
- [A response under OpenTelemetry is a false alarm](W5-opentelemetry-response.md)
- [OpenTelemetry erased the mark of a streamed request](agent-erases-mark-of-streamed-request.md)
- [`Client.Timeout` turned detections into gaps at random](go-client-timeout-is-a-doubt.md)
- [A Go handler that polled `CloseNotify` never learned that its client had gone](go-close-notify.md)
- [Go's `Handler` hid a size limit, undeclared trailers and `Pusher`](go-handler-hides-limit-trailers-push.md)
- [Go's `Handler` held back a copied body and a refusal](go-handler-holds-back-copied-body.md)
- [A Go handler did not see that its request was cancelled](go-handler-misses-cancellation.md)
- [Go's `Handler` closed connections whose request was within its limit](go-limit-guess-closes-connections.md)
- [The Go adapter erased a header that an outer middleware had added](go-outer-middleware-header-erased.md)
- [The stamp of an HTTP body was often not accepted](http-body-stamp-skipped-false-alarm.md)
- [On JDK 25, a flag that fell between a body's `write` and `close` was a false alarm](http-buffered-body-stamped-too-early.md)
- [Closing the wrapped `HttpClient` did nothing](http-client-close-does-nothing.md)
- [A response was stamped before the handler's own stream had closed](http-close-stamps-before-the-handlers-stream.md)
- [Closing a streamed request's body was no doubt](http-closed-upload-false-alarm.md)
- [A response was lost when a filter closed the exchange](http-filter-close-loses-response.md)
- [HTTP headers that left later than their stamp gave false alarms](http-headers-leave-later-than-their-stamp.md)
- [A client in another library missed the stamp of an HTTP body](http-other-client-misses-body-stamp.md)
- [A redirect to the same address gave a false alarm](http-redirect-there-and-back-false-alarm.md)
- [`sendAsync` accepts a response before the program looks at it](http-sendasync-hides-overlap.md)
- [One stalled connection stopped every `CompletableFuture` timeout](http-stalled-client-stops-jvm-timers.md)
- [The stamp of a body that was not yet read hid an overlap](http-unread-body-hides-overlap.md)
- [Jetty 11 kept a stale stamp after `sendError`](jetty-11-send-error-false-alarm.md)
- [The filter threw on a committed response of Jetty 12.0.16](jetty-12-ee9-cuts-responses.md)
- [An asynchronous error that was dispatched kept a stale stamp](jetty-async-send-error-false-alarm.md)
- [A length from before a forward made a compressed page covered](jetty-gzip-forward-false-alarm.md)
- [On Jetty, the filter ends a request that a worker would have answered](jetty-throw-after-start-async-ends-request.md)
- [`printf` lost the response's locale on Jetty](jetty-writer-loses-locale.md)
- [Under the OpenTelemetry agent, copying a Kafka batch hides an overlap](otel-agent-copied-batch-hides-overlap.md)
- [With `Accept-Encoding`, a servlet that answered, flushed and then let go was missed](servlet-accept-encoding-hides-race.md)
- [The filter changed where `dispatch()` resumes](servlet-async-dispatch-goes-elsewhere.md)
- [An included file's length passed for the page's](servlet-included-file-makes-page-covered.md)
- [On Jetty, a write to an ended response threw](servlet-late-write-throws-on-jetty.md)
- [The filter changed the framing of Jetty's println](servlet-println-changes-framing.md)
- [The servlet filter dropped up to 8 KiB of a request's body](servlet-reader-loses-body-at-dispatch.md)
- [A flag that a request's listener lowered was a false alarm](servlet-request-listener-false-alarm.md)
- [A discarded write counted as the whole body](servlet-reset-then-flush-false-alarm.md)
- [A response was called covered before its trailers were made](servlet-trailer-supplier-false-alarm.md)
- [A run of many watches got no base while it was behind](survey-never-ends-in-a-backlog.md)
- [A copied Kafka batch gave a false alarm with no agent](telemetry-copied-batch-false-alarm.md)
- [A message that was published in a transaction gave a false alarm](telemetry-transaction-false-alarm.md)
- [On Tomcat 10 the filter turned a 500 into a 200](tomcat-10-failure-after-forward-becomes-200.md)
- [A flushed page was called covered although its end left later](tomcat-flushed-page-ends-later.md)
- [A compressed response that closes its connection was called covered](tomcat-gzip-close-false-alarm.md)
- [On Tomcat, a long page that is dropped or compressed has a stale stamp](tomcat-head-false-alarm.md)
- [A flag that fell in `onComplete` was a false alarm on Tomcat](tomcat-on-complete-false-alarm.md)
- [The servlet filter turns off Tomcat's sendfile](tomcat-sendfile-turned-off.md)

## Python

- [A forked child matched an interval that ended before the fork](forked-child-matches-before-its-birth.md)
- [A forked child's own probe forgot the fork](forked-child-own-probe-false-alarm.md)
- [A forked child's own probe matched before its birth](forked-childs-own-probe-matches-before-its-birth.md)
- [With a retention, forked workers cost a latecomer its match](forked-workers-lose-what-a-base-keeps.md)
- [Java and Python stored one key as two](java-python-keys-normalised-apart.md)
- [A key of bytes was recorded as its `repr`](python-bytes-key-is-its-repr.md)
- [A Python process that closed its descriptors was sealed alive](python-closed-descriptors-sealed-alive.md)
- [A forked child's own probe could still miss what its closed parent had heard](python-closed-parent-still-forgotten.md)
- [An error in a Python `context` was taken for a signal handler's](python-context-error-taken-for-signal.md)
- [Python's context swallowed a signal handler's exception](python-context-swallows-timeout.md)
- [Copying an object that held a flag threw, but only in a run](python-copy-throws-in-a-run.md)
- [Python stored an enum's name as the key](python-enum-keys.md)
- [A Python call threw while the interpreter was taken apart](python-finalizer-at-exit.md)
- [On free-threaded Python, calls threw and were lost](python-free-threaded-throws.md)
- [A signal made the Python probe spin for ever under gevent](python-hangs-under-gevent.md)
- [A lazy proxy in Python's context broke the probe](python-lazy-context-breaks-probe.md)
- [A `RecursionError` left a Python hold open](python-recursion-error-leaves-hold-open.md)
- [The changes of a Python signal handler that exited were lost](python-signal-handler-changes-lost.md)
- [A Python signal handler that joined a thread hung the service](python-signal-handler-hangs-threads.md)
- [A Python call swallowed what a signal handler raised](python-swallows-handlers-exception.md)
- [A signal handler's exception left a Python flag up](python-timeout-leaves-flag-up.md)
- [A Python call left the garbage collector off](python-turns-collector-off.md)
- [A restart continued a forked worker's history](restart-takes-forked-childs-history.md)

## ShiViz logs

- [Two logs with no dates were put on the wrong days](dateless-logs-misplaced.md)
- [A message that waited overnight was taken for a change of zone](dateless-overnight-message-false-alarm.md)
- [A long wait within one day was taken for a clock's step back](day-long-log-never-held.md)
- [An accent that was composed differently hid an event](log-accents-composed-differently.md)
- [A log with no dates was misread across midnight](log-across-midnight-never-held.md)
- [Whole logs ended `incomplete`](log-clean-lines-gave-gaps.md)
- [Colour codes and doubled line ends changed a log's verdict](log-colour-codes-in-keys.md)
- [A log that was cut inside its last event's text gave a verdict](log-cut-in-its-last-text.md)
- [A pattern with the escape `\u2126` never matched](log-escape-that-nfc-replaces.md)
- [An event whose line of text was lost was played as if it changed nothing](log-event-without-its-text.md)
- [A log that was captured from a terminal ended `never-held`](log-from-a-terminal.md)
- [A line of no event that could not be tried gave `never-held`](log-line-that-cannot-be-tried.md)
- [Lines of no event caused needless gaps and refusals, and some were missed](log-lines-of-no-event.md)
- [A missed line with a clock left no gap](log-missed-clock-line-never-held.md)
- [A log's misspelt pattern gave a false alarm](log-misspelt-pattern-false-alarm.md)
- [A log's misspelt pattern gave `never-held`](log-misspelt-pattern-never-held.md)
- [A pattern that matched no event gave `never-held`](log-pattern-matches-no-event.md)
- [Unread text made `check` refuse a log](log-refused-for-unread-text.md)
- [A message's second line was taken for an echo of the next event](log-second-line-taken-for-echo.md)
- [On a log, a second watch took away the first one's detection](log-second-watch-hides-detection.md)
- [`TWICE` went wrong where a log's flag was unknown](log-twice-beside-unknown-text.md)
- [TWICE missed a repeat in one host's log](log-twice-on-one-host-never-held.md)
- [Open: on a damaged log, one watch's unknown flag hides another's match](log-unknown-flag-hides-other-watches.md)
- [A note could pass for a mark in a ShiViz export](note-passes-for-a-shiviz-mark.md)
- [`--since` with a date hid every match of a log that has none](since-on-dayless-log-never-held.md)

## All others

- [`delete --older-than 1M` deleted all runs older than a minute](a-month-taken-for-a-minute.md)
- [`abandon --process` gave up a whole history that had been trimmed](abandon-gives-up-trimmed-healthy-history.md)
- [`abandon --host` took a connected shipper off the list](abandon-host-unlists-a-connected-shipper.md)
- [`abandon` refused the history that `status` asked to abandon](abandon-refused-after-rolling-restore.md)
- [A repeated `abandon` also gave up the process's new history](abandon-repeat-loses-new-history.md)
- [`abandon` cut off confirmed history that only silent nodes had](abandon-skips-history-of-silent-nodes.md)
- [`abandon --process` could give up a healthy history](abandon-takes-silence-for-loss.md)
- [The breach of an abandoned host never ends](abandoned-hosts-breach-never-ends.md)
- [An accepted re-arming took the room of other watches](accepted-rearm-stops-other-watches.md)
- [Who may do what](access-without-roles.md)
- [Adapters' tests that are expected to fail could pass by timing](adapter-tests-could-pass-by-timing.md)
- [Adapters wait for their stamps while the server is away](adapters-wait-for-their-stamps.md)
- [A flag whose rule had failed matched under NOT](agent-failed-rule-under-not.md)
- [The agent missed the opening and the refusal of a connection](agent-opening-false-alarm.md)
- [The count of a term had processes that the term leaves out](all-counts-off-roster.md)
- [Thousands of `ALL` watches could not be added to a large roster in time](all-globs-time-out-start.md)
- [`ALL ONCE` gave up on namesakes, and its gap did not say why](all-once-and-rival-namesakes.md)
- [Any user of the machine could control a cluster that had no credential](another-user-controls-cluster.md)
- [Every port spoke TLS 1.2 too](api-accepts-tls-1.2.md)
- [No Maven project could use the archive's jars](archive-jars-fail-in-maven.md)
- [An `AT LEAST` cut was not the earliest, and did not say so](at-least-cut-not-earliest-and-names-no-gap.md)
- [`AT LEAST` ran a node out of heap behind a silent process](at-least-runs-out-of-heap.md)
- [`AT LEAST` waited until the finish for an abandoned host's history](at-least-waits-after-abandon.md)
- [One slow clock delays every `AT LEAST` detection](at-least-waits-for-slow-clock.md)
- [A host that was away put a gap on every other host's histories](away-host-blames-healthy-histories.md)
- [A backlog of ended processes used up a shipper's file handles at the finish](backlog-at-finish-exhausts-handles.md)
- [A binary or long part of a key gave wrong verdicts](binary-or-long-key-part-gives-wrong-verdicts.md)
- [A breach ended while a host was away](breach-ends-while-a-host-is-away.md)
- [A breach among 300 hosts stopped the ledger](breach-of-many-hosts-stops-the-ledger.md)
- [A breach never ended once the host with the wrong clock had left](breach-outlives-its-host.md)
- [One host that was 50 ms off stopped all trimming](breach-stopped-trimming.md)
- [A short breach wedged a count with a limit on the wall clock](breach-wedges-a-count.md)
- [A replaced store vouched while the only other copy lay behind a hole](bytes-behind-a-hole-vouch.md)
- [Watches that kept changing stopped trimming](changing-watches-stop-trimming.md)
- [`check` numbered a trace's detections differently on each call](check-numbers-detections-differently.md)
- [A checker's files stayed at their peak](checker-files-never-shrink.md)
- [A checker never heard that unreadable history had come back](checker-never-hears-of-salvaged-bytes.md)
- [A checker said that it was waiting, long after it had gone on](checker-says-it-waits-after-a-wait.md)
- [A checker waited for good for history that other nodes had](checker-stuck-after-partition-with-retention.md)
- [A checker that started at a base had a gap where the running one had a match](checkers-disagree-on-a-trimmed-doubt.md)
- [A change of owner discarded a user's word](chown-discards-is-current.md)
- [`status` was clean after intact voters had given way to an old disk](clean-status-after-intact-voters-gave-way.md)
- [A node's clean stop ended a waiting client](clean-stop-kills-waiting-client.md)
- [A run never got its verdict after its spool directory was cleaned](cleaned-spool-blocks-verdict.md)
- [A shipper with a read-only /tmp never sealed a dead process](clients-dead-process-never-sealed-read-only-tmp.md)
- [True keys beyond the spool limit made gap after gap](clients-gap-never-ends-with-many-true-keys.md)
- [A Java probe with no UTF-8 locale recorded into another run](clients-java-run-name-garbled-without-locale.md)
- [Repeats were recorded once many keys were true](clients-repeats-counted-with-many-true-keys.md)
- [A successor's seal passed for a sign of life](clients-successors-seal-counts-as-sign-of-life.md)
- [One step of a clock stopped a run's trimming for good](clock-step-stops-trimming.md)
- [The leader of two left before its vote was gone](cluster-dead-after-leave.md)
- [`cluster up` failed once a node had left](cluster-up-fails-after-a-leave.md)
- [In a flood, the `commit` stage read too long](commit-stage-reads-too-long.md)
- [A container's own boot id passed for a reboot](container-boot-id-taken-for-reboot.md)
- [A count's match depended on when it was checked](count-from-start-differs.md)
- [A count missed an outage across a restart](count-misses-outage-across-restart.md)
- [The manual promised more of a count under `FOR` than the language means](count-under-for-needs-the-same-processes.md)
- [A count missed an outage in which a process moved away and back](counted-outage-missed-after-move.md)
- [`AT LEAST` beside `ALL` reported one instance several times](counted-watch-reports-one-instance-twice.md)
- [Resting cursors keep blocks that the cache has dropped](cursors-keep-dropped-blocks.md)
- [A shipper that was cut off went by old comparisons of its clock](cut-off-shipper-skips-the-clock-check.md)
- [A damaged piece of the cache was never replaced](damaged-cache-piece-is-never-replaced.md)
- [`DamagedLedgerTest` failed on a busy machine](damaged-ledger-test-on-a-busy-machine.md)
- [A voter sent its snapshot unchecked](damaged-snapshot-is-sent.md)
- [A damaged snapshot was copied to a new voter](damaged-snapshot-spreads.md)
- [What a death began before a re-arming belonged to neither arming](death-before-a-rearming-lost.md)
- [`DeathsTest` expected a gap for a match that was still waiting](deaths-test-expects-a-gap-too-soon.md)
- [A run that fitted the heap was given up as too large](declared-flags-give-up-a-run.md)
- [Deleting a run made `open` throw in processes that still used its name](delete-crashes-starting-processes.md)
- [A history whose backlog was deleted stayed late for ever](deleted-backlog-late-for-ever.md)
- [A deleted run was logged as damage](deleted-run-logged-as-damage.md)
- [Deleted runs piled up until no shipper could connect](deleted-runs-stop-all-shipping.md)
- [A deposed leader's uncommitted entries were reported as lost](deposed-leader-false-loss.md)
- [A detection was ahead of its stored bytes](detection-ahead-of-its-stored-bytes.md)
- [A disk that was set back in place passed for current](detection-vanishes-after-in-place-rollback.md)
- [A leader that could not call out still passed for alive](detections-late-while-leader-cannot-call.md)
- [A forced candidate that could not win kept deposing the others](detections-stall-while-leader-unreachable.md)
- [A backlog of detections used up the ledger's room](detections-use-up-headroom.md)
- [A death just after a base's cut gave a needless gap](died-unseen-after-a-base.md)
- [A half-written segment stayed until the next start](draft-outlives-its-failed-removal.md)
- [A shipper that refused a run's spools vouched for them on SIGTERM](drain-confirms-spools-of-another-cluster.md)
- [Drifting clocks held detections back for minutes](drifting-clocks-hold-detections-back.md)
- [Ended armings still ran a node out of heap](ended-armings-exhaust-heap.md)
- [An outage of 12 s left detections unproven for good](evidence-lost-while-holders-are-silent.md)
- [A process that replaced itself matched itself](exec-without-aslr-false-alarm.md)
- [`explain` blamed the clocks for an overlap that was too short](explain-blames-clocks-for-a-short-overlap.md)
- [A flood of detections got slower once it was behind](flood-slows-once-behind.md)
- [A deadlock that kept growing took quadratic time](growing-deadlock-is-quadratic.md)
- [After 90 s, most of the fleet's new keys cost a page of disk](key-tables-page-after-90-s.md)
- [A near miss across a death was wrong or missing](near-miss-across-a-death.md)
- [`explain` denied a watch that had just been confirmed](explain-denies-a-confirmed-watch.md)
- [`explain` failed when the last near miss was a restart](explain-fails-after-restart.md)
- [`explain` failed on a near miss of a process with no event](explain-fails-before-any-event.md)
- [`explain` failed beside a salvaged hole](explain-fails-beside-a-hole.md)
- [`explain` did not seek the later ends of some intervals](explain-omits-later-ends.md)
- [An export numbered detections otherwise than its cluster](export-while-checking-renumbers.md)
- [With `CUTWATCH_CREDENTIAL` exported, no local cluster came up](exported-credential-stops-local-clusters.md)
- [With the recipes for facts, a baseline called last night's bug gone and the same bug new](fact-recipes-defeat-baseline.md)
- [A failed `stat` in the spool was taken for a deletion](failed-stat-is-taken-for-deleted-spools.md)
- [A confirmed page whose sync failed counts as a copy after a restart](failed-sync-counts-after-a-restart.md)
- [A job that fails is tried again for ever](failing-job-is-tried-for-ever.md)
- [A program under libfaketime ended `never-held` over a real overlap](faked-clock-never-held.md)
- [A false alarm between hosts whose clocks had not been compared](false-alarm-before-clocks-are-compared.md)
- [Lost history counted as proof of an outage](false-outage-after-host-reboot.md)
- [Time on an abandoned host was reported as an outage](false-outage-before-a-restart.md)
- [A new share, or a checker that is behind, waits for another node once for each history](far-history-is-read-one-trip-at-a-time.md)
- [A far node became every host's relay](far-node-becomes-the-relay.md)
- [The finish of a large run with absent processes ran the nodes out of heap](finish-of-large-run-kills-nodes.md)
- [A host's first pages waited half a second for each silent store](first-pages-wait-for-each-timekeeper.md)
- [A host's first pages waited a second for a silent store](first-pages-wait-for-a-silent-store.md)
- [Changes after close() vanished](flag-changes-after-close-vanish.md)
- [One bad bit deleted the rest of a store's log](flipped-bit-deletes-the-rest-of-a-log.md)
- [A subscriber skipped a restored cluster's new detections](follow-skips-detections-after-restore.md)
- [A matcher and the rereading that it followed waited for each other](follower-and-rereading-wait-for-each-other.md)
- [Detections under `FOR` were seconds late while many keys waited](for-detections-late-behind-waiting-keys.md)
- [Nodes that were forced together each chose an era](force-chooses-several-eras.md)
- [One force left two ledgers](force-makes-two-ledgers.md)
- [A test backed up a voter that had yet to log what it showed](force-plan-test-backup.md)
- [A backup from just after a force elected itself](forced-log-goes-on-alone.md)
- [A stamp from outside the run can cost it its verdict](foreign-stamps-cost-a-verdict.md)
- [Converting a store of format 1 deleted sound records](format-1-log-stops-at-bad-record.md)
- [Four nodes went on voting after one of five had left](four-voters-after-a-leave.md)
- [With a retention, a holder that had been freed hid a new one](freed-holder-hides-a-new-one.md)
- [A disk that had once filled was never trimmed again](full-disk-is-never-trimmed.md)
- [After a reboot, a voter with a full disk kept the other two waiting](full-disk-voter-blocks-the-healthy-two.md)
- [Disks that history had filled left no way to delete a run](full-disks-refuse-delete.md)
- [A run with a retention that fills the disks may never recover](full-disks-wedge-retention.md)
- [Beside a full node, histories kept two copies](full-node-leaves-two-copies.md)
- [A spool that fills before it is shipped loses history](full-spool-is-a-gap.md)
- [A store that was full read no more until its next tick](full-store-waits-for-its-tick.md)
- [Full stores waited for each other before they dropped moved copies](full-stores-wait-for-each-other.md)
- [A full XFS disk crashed a program whose spool had been copied](full-xfs-after-copy-crashes-application.md)
- [Spools that had filled an XFS disk were never shipped](full-xfs-spool-is-never-shipped.md)
- [A checker that took over did not list the gap of a stored match](gap-of-a-stored-match-not-listed.md)
- [A count kept a gap after every history was whole](gap-outlives-an-unfinished-history.md)
- [The manual said that a gauge loses its value at an exit](gauge-keeps-value-after-exit.md)
- [A GET could delete a run](get-with-method-override-deletes.md)
- [A Go handler's own context missed a cancellation](go-derived-context-misses-cancellation.md)
- [In Go, many gauge keys made a flag's holds a gap](go-gauges-crowd-out-flags.md)
- [Go printed a key of named bytes as a list of numbers](go-named-bytes-key.md)
- [The Go probe's warning killed its program](go-warning-kills-program.md)
- [A command whose checkers had failed wrote a green JUnit file](green-junit-after-failed-checkers.md)
- [A founder's old disk elected itself](grown-founder-goes-on-alone.md)
- [Tests of handovers failed on a busy machine](handover-tests-on-a-busy-machine.md)
- [Stores warned of an AEAD fragment while shippers connected](handshake-given-up-in-the-clear.md)
- [The live page listed a process twice](headline-lists-a-process-twice.md)
- [Matches of healthy hosts are given up after another host loses records](healthy-hosts-match-missed-after-host-lost.md)
- [A node's heap grew to gigabytes while it read a backlog](heap-grows-in-a-backlog.md)
- [A node's heap grows with every process that a run has had](heap-grows-with-ended-processes.md)
- [History after a hole was never trimmed](history-after-a-hole-never-trimmed.md)
- [A passing read error deleted every copy](history-deleted-after-passing-read-error.md)
- [A history that was deleted before its shipper saw it gave `never-held`](history-deleted-unseen-never-held.md)
- [A node that had copied nothing looked clean](history-lost-after-clean-status.md)
- [History overtook the news that its clock was set](history-overtakes-its-jump.md)
- [An outage counted from the last hold of the dead](hold-beside-outage-false-alarm.md)
- [A key that the watch left out was a gap](holds-gap-for-excluded-key.md)
- [One last hold kept all later ones on the disk](holds-never-freed-after-an-exit.md)
- [A hole in a backlog was read as records](hole-in-a-backlog-read-as-records.md)
- [A host's loss of power undid a final verdict](host-power-loss-undoes-final-verdict.md)
- [A host with no registered shipper can hide a history](host-with-no-shipper.md)
- [In a run, a response's request was not the program's](http-response-request-differs.md)
- [Two processes with one id gave a false alarm, mostly with no gap](id-drawn-twice.md)
- [An idle run with a short retention keeps other idle runs' watches waiting](idle-retention-keeps-memory.md)
- [A hundred idle runs left the next run unchecked](idle-runs-starve-other-teams.md)
- [Thousands of idle watches keep a checker busy for ever](idle-watches-keep-a-checker-busy.md)
- [An interrupted Python call stopped the sightings of its process](interrupted-call-stops-sightings.md)
- [An error early in a Java call left its flag up, with no gap](java-error-in-lowering-leaves-no-gap.md)
- [A stack overflow left a hold that nobody could close](java-stack-overflow-leaves-phantom-hold.md)
- [A clock that was set between a host's two spools went unnoticed](jump-between-two-spools-unnoticed.md)
- [A test that ended interrupted failed](junit-interrupted-test-fails.md)
- [A test that no probe joined passed](junit-passes-with-no-probe.md)
- [WITHIN 0ms failed a correct unit test](junit-same-microsecond-is-an-overlap.md)
- [A node that had left joined again when its pod restarted](k8s-left-node-rejoins.md)
- [A rolling drain stopped detection for 19 s](k8s-ready-before-reachable.md)
- [The shippers' DaemonSet made three wrong assumptions](k8s-shippers.md)
- [A watch on a flag of another shape passed](keyed-flag-watched-without-key.md)
- [Keys that waited behind a silent process ran a node out of heap](keyed-holders-behind-silent-process-kill-node.md)
- [A retention does not bound the disk if keys never repeat](keys-that-never-repeat-fill-the-ledger.md)
- [A kill during a start made an intact disk count as a copy](kill-at-start-makes-a-copy.md)
- [Killing a correct user of a lock was reported as two holders](kill-of-lock-user-is-false-alarm.md)
- [A crash of one store makes a dead node's leave and a loss wait](killed-store-keeps-a-dead-node.md)
- [A full Btrfs disk killed the application](known-c1-full-btrfs-crashes-application.md)
- [A Java probe's socket can fail an archiver](known-c9-socket-in-spool.md)
- [`known` covered a binding that the watch forbids](known-ignores-restrictions.md)
- [A long `known` list cost 4 ms for each other detection](known-list-slows-detections.md)
- [One watch's `known` list stopped the ledger](known-list-stops-the-ledger.md)
- [`known` missed a comparison with its sides swapped](known-misses-swapped-gauges.md)
- [A stalled thread holds up vector stamps](known-t7-vector-stamps-lock.md)
- [A living Java process was sealed by a shipper that could not see it](known-w1-java-reader-sealed-alive.md)
- [A KeyboardInterrupt lost the rest of a history, and very many true keys stay unknown](known-w16-rest-of-history-lost.md)
- [A checker that had not heard of a jump committed a false alarm](lagging-checker-ignores-a-jump.md)
- [A late founder brought back a node that had left](late-founder-brings-back-a-left-node.md)
- [A late watch counted FOR across a dip of its gauge](late-gauge-watch-false-alarm.md)
- [A late HOLDS numbered three holds 1, 1 and 1](late-holds-misnumbered.md)
- [With a retention, the match of a process that joins late is missed](late-joiners-match-missed-with-retention.md)
- [A late watch on a keyed gauge had too low a number, unmarked](late-number-of-a-keyed-gauge.md)
- [An observer that came late to a restore stops the voters at their next restart](late-observer-stops-restored-voters.md)
- [A request to retire, committed late, vouched for a later run](late-retire-vouches-for-later-run.md)
- [A late TWICE missed two holds that had overlapped](late-twice-missed-overlapping-holds.md)
- [A late watch said that a term had never held](late-watch-count-too-low.md)
- [A late watch with `FOR` passed over a stretch and named no gap](late-watch-for-never-held.md)
- [A late watch numbered an interval too high](late-watch-number-too-high.md)
- [A late watch numbered its intervals from the trim](late-watch-number-too-low.md)
- [The ledger dropped a detection, and the watch ended never-held](late-watch-rearmed-never-held.md)
- [A late watch's interval began wherever the trim had got to](late-watch-start-followed-the-trim.md)
- [A late watch could stop all trimming](late-watch-stops-trimming-for-good.md)
- [The search for latecomers' matches stalled the other watches](latecomer-search-stalls-other-watches.md)
- [A silent node left just after the second copy was set back](leave-beside-an-old-backup-loses-history.md)
- [A leave counted bytes that its heir had only in memory](leave-counts-bytes-in-memory.md)
- [A leave ended before the spare had its vote](leave-ends-before-the-spare-votes.md)
- [A silent node left though the second copy was found damaged meanwhile](leave-goes-by-stale-doubts.md)
- [A leave neither ended nor was refused while the only spare had a full disk](leave-hangs-beside-full-node.md)
- [A hole that nobody could fill refused every leave](leave-refused-for-ever-by-a-hole.md)
- [A leave with a dead voter ended the ledger](leave-with-a-dead-voter-ends-the-ledger.md)
- [Three leaves in a row lost confirmed history](leaves-in-a-row-lose-history.md)
- [The ledger took a fault of the code for one of the disk](ledger-blames-disk-for-code.md)
- [Entries were committed that a failed sync never wrote](ledger-lost-after-failed-sync.md)
- [The list of voters was lost with the log's purge](ledger-lost-after-nearly-full-disks.md)
- [A follower took entries in a term that it had not stored](ledger-lost-with-two-intact-disks.md)
- [A node that had left rejoined a cluster with no runs](left-node-rejoins-an-unused-cluster.md)
- [A leftover `is-current` vouched for a later restore](leftover-is-current-retracts-a-detection.md)
- [The list of runs called a run passed when its report was incomplete](list-of-runs-ignores-vanished-history.md)
- [A shipper deleted its spools though it had not marked them as listed](listed-mark-not-retried.md)
- [No cluster formed where a machine's own name is 127.0.1.1](listen-name-is-loopback.md)
- [Thousands of literal keys delayed a watch's verdict by minutes](literal-keys-delay-the-verdict.md)
- [`LivePageTest.staysSmall…` failed on a busy machine](live-page-test-fails-when-busy.md)
- [Locks with binary keys shared their stamps](locks-binary-keys-share-stamps.md)
- [After 126 leftover claims, etcd refused every stamp of a lock](locks-etcd-too-many-operations.md)
- [Locks on other keys hide a path that forgets its lock](locks-forgotten-path-hidden-by-other-keys.md)
- [The wrapper broke the program's own Jedis](locks-jedis-connection-broken.md)
- [A holder that could not leave its claim was forgotten](locks-lost-claim-leaves-the-board.md)
- [Two holders that one thread acquired ended never-held](locks-one-thread-two-holders.md)
- [An idle holder never paid the stamp that it owed](locks-owed-stamp-never-paid.md)
- [A serializable database made a correct service incomplete](locks-postgres-serializable.md)
- [A stamp store that failed over to older data gave a false alarm](locks-redis-fails-over.md)
- [A stalled Redis held up a program with a pool](locks-redis-stall-blocks-program.md)
- [A re-entry was reported as two holders](locks-reentry-false-alarm.md)
- [One stall of Redis breaks a Jedis that the program shares with the wrapper](locks-stall-still-breaks-jedis.md)
- [Two grants that were open at the exit ended never-held](locks-two-grants-open-at-exit.md)
- [Two runs erased each other's stamps](locks-two-runs-erase-each-other.md)
- [Two versions of the lock wrapper miss each other's stamps](locks-upgrade-false-alarm.md)
- [A refused shipper and a failed voter did not say why](logs-without-a-cause.md)
- [The breach of a lone clock ended too early once its host had retired](lone-step-never-held.md)
- [Accepted watches with long conditions ran every node out of heap](long-conditions-kill-cluster.md)
- [A gauge with a name of over 1,016 bytes was never found](long-gauge-name-is-lost.md)
- [A watch of 20,000 terms on a variable stopped the other watches](long-watch-holds-up-the-others.md)
- [Tests that had been loosened after they failed](loosened-tests.md)
- [Changes that reached no matcher went unnoticed](lost-changes-went-unnoticed.md)
- [The last copy of lost commits was overwritten in silence](lost-commits-overwritten-unsaid.md)
- [Lost history was blamed on the spelling of a flag](lost-history-blamed-on-spelling.md)
- [Many flag names kill every node](many-flag-names-kill-every-node.md)
- [10,000 keyed watches kill every node](many-keyed-watches-kill-every-node.md)
- [Past 64 combinations of namesakes, a binding is reported once](many-namesakes-are-reported-once.md)
- [A program's own sockets locked the owner out of a cluster that had no credential](many-sockets-lock-out-the-owner.md)
- [A match that depends on the last moments of a process is ruled out with no gap](match-within-a-second-of-a-death.md)
- [`/metrics` waited for a silent node once for each run](metrics-time-out-while-node-silent.md)
- [The runs that a node checks could outgrow a frame](mirrored-runs-outgrow-frame.md)
- [The count of missing copies ignored the ledger](missing-copies-ignore-the-ledger.md)
- [A run's named hosts have no limit](named-hosts-have-no-limit.md)
- [A namesake on an abandoned host made a false outage](namesake-on-abandoned-host-false-outage.md)
- [A checker that started anew reported a combination of namesakes again](namesakes-reported-again-after-a-restart.md)
- [Two instances over namesakes had the same bindings and cut](namesakes-with-the-same-bindings.md)
- [A clock that was set left its breach without meeting another](never-held-after-clock-set-apart.md)
- [A re-arming hid the gaps of the arming before it](never-held-after-rearm-hides-strangers-match.md)
- [Checkers were never level again after late hosts](never-level-after-late-hosts.md)
- [A host's new boot vouched for its old boot's clock](new-boot-vouches-for-old-clock.md)
- [Ninety small runs did not fit in 1 GiB](ninety-runs-do-not-fit.md)
- [No detection was checked before it was committed](no-detection-was-checked.md)
- [Candidates that failed to store a vote never stood again](no-leader-after-full-disks-or-no-handles.md)
- [After a reboot, no outage of that name was ever reported](no-outage-after-a-reboot.md)
- [A short burst under 600 watches ran nodes out of heap](node-dies-on-many-watches.md)
- [A backlog of flags that were busy in turn ran nodes out of heap](node-dies-on-staged-backlog.md)
- [A node could not start on a full disk](node-exits-at-start-on-full-disk.md)
- [A node that two names reached counted as two](node-under-two-names-counts-twice.md)
- [A failed note of delivery was never tried again](note-of-delivery-is-not-retried.md)
- [`notify --run` and `export` exited with 0 for a run that could not be checked](notify-and-export-pass-an-unchecked-run.md)
- [Followers ended before the roster came](notify-and-follow-end-before-the-roster.md)
- [`notify` delivered nothing once its nodes were replaced](notify-does-not-outlive-its-nodes.md)
- [`notify --run` ended before a detection that was still arriving](notify-ends-on-backlog-after-abandon.md)
- [`notify` slowed to nine detections a minute behind a rate limit](notify-pause-grows-despite-progress.md)
- [A stopped `notify` exited with 0](notify-signal-exits-zero.md)
- [`notify` skipped a detection behind one that a restored cluster found again](notify-skips-behind-a-repeated-detection.md)
- [`notify --state` skipped a new cluster's detections](notify-state-skips-another-clusters-detections.md)
- [`notify` stopped after a detection that filled a page](notify-stops-after-a-large-detection.md)
- [Numbering one detection stopped all watches for many seconds](numbering-stalls-all-watches.md)
- [What an observer had seen blocked a restore](observer-blocks-a-restore.md)
- [A node that is no voter waited seconds for a paused one](observer-waits-for-a-paused-voter.md)
- [An upgrade made each checker fail once](old-checker-snapshot-logged-as-error.md)
- [Another cluster's finish mark turned probes off](old-finish-mark-hides-process.md)
- [Old disks of a cluster that had been small went on without the rest](old-small-cluster-goes-on.md)
- [With one node down, nodes could not read each other's inventories](one-dead-node-hides-connected-shippers.md)
- [The 131,073rd history stops a run's checker for good](one-history-too-many.md)
- [The keys of a dead holder stopped trimming for good](one-kill-stops-trimming-for-good.md)
- [One run keeps the memory that another needs](one-runs-watches-stop-anothers.md)
- [An open interval's end was too early while a watch followed a rereading](open-end-between-two-events.md)
- [A term with the wrong number of key parts matched under `NOT`, or passed after a trim](other-parts-under-not-or-trimmed.md)
- [Another run's watches stop a run's trimming, and no hold was named](other-run-stops-trimming.md)
- [An outage watch stopped a run that had 5,000 restarts](outage-after-restarts-wedges.md)
- [A late watch counted an outage from before its process opened](outage-counted-from-before-an-opening.md)
- [An outage from the start did not say that it overlapped](outage-from-start-lacks-overlap.md)
- [With only idle hosts left, an outage is late by the run's age](outage-late-by-the-runs-age.md)
- [A primary's forked child was an outage](outage-recipe-forked-worker-false-alarm.md)
- [Outputs passed a part of a run for the whole](outputs-hide-how-a-run-ended.md)
- [The page, `explain` and `status` said things that were not so](outputs-say-what-is-not-so.md)
- ["Overlapped on the wall clock" ignored the tolerance](overlap-claim-ignores-the-tolerance.md)
- [The page disagreed with `report` and `explain`](page-disagrees-with-the-report.md)
- [The page said "Keeping up" while a shipper could not read a spool](page-green-while-shipper-fails.md)
- [The page showed what was wrong or stale as current](page-shows-stale-state.md)
- [The gap for a key's parts came or went with a trim](parts-gap-changes-with-trim.md)
- [One term's keys hid that another had the wrong number of parts](parts-gap-hidden-by-other-term.md)
- [A process that was paused inside a call gave a detection that its history refuted](paused-process-detection-refuted.md)
- [A restart that was paused at the finish was listed as ended](paused-restart-listed-as-ended.md)
- [Workers that share a name and restart together could lose their past](pool-restart-loses-its-past.md)
- [The check of proofs refused a right outage of a late watch](proof-check-refuses-late-outage.md)
- [A purge during a catch-up left a voter unfed for good](purge-ends-an-appender.md)
- [A Python test that moved its own time ahead got a false `never-held`](python-mocked-time-never-held.md)
- [A query was decoded in the body's charset](query-name-read-in-body-charset.md)
- [A process that was dead for a second was given up, and its match was trimmed](quick-restart-is-a-stranger.md)
- [A failed Raft server never finished stopping](raft-server-never-stops.md)
- [A note that could not be erased went on vouching for an old disk](read-only-shm-keeps-a-stale-note.md)
- [A watch that was added again took over the removed watch's gaps](readded-watch-inherits-gap.md)
- [A re-arming just after a kill gave a gap that reported a bug](rearm-after-kill-reports-a-bug.md)
- [Re-arming in a run with no roster stopped the watch, or the finish](rearm-without-roster-stops-watch.md)
- [A re-arming dropped the outage after a reboot](rearming-drops-outage-after-reboot.md)
- [A re-arming took a watch's gaps out of a live run's report](rearming-hides-gaps-of-a-live-run.md)
- [Re-arming ran a node out of heap](rearming-kills-node.md)
- [Re-arming more often than the retention stopped all trimming](rearming-stops-all-trimming.md)
- [Re-arming watches with variables still ran a node out of heap](rearming-variable-watches-kills-node.md)
- [Two recipes missed their bug once a process had restarted](recipes-blind-after-restart.md)
- [The lock wrapper shared a connection that the program had borrowed](redis-borrowed-connection-shared.md)
- [The lock wrapper deadlocked a service whose pool was in a field](redis-pool-deadlock.md)
- [The Redisson example did not compile with version 4](redisson-example-lacks-its-return-type.md)
- [A node whose table had failed saw an empty ledger](refilling-ledger-looks-empty.md)
- [A new cluster checked an old one's histories](refounded-cluster-checks-old-histories.md)
- [Refused requests ran the nodes out of heap](refused-requests-kill-cluster.md)
- [A run whose start the disk refused gave its history to a namesake](refused-start-feeds-a-namesake.md)
- [A shipper dropped a relayed page that the third store lacked](relayed-page-dropped-too-soon.md)
- [Removing a node dropped a silent host from later runs](remove-forgets-host-never-held.md)
- [A founder that had been taken out brought back others](removed-founder-brings-back-others.md)
- [A shipper that had run under another name reported a restore](renamed-shipper-gives-false-restore-gap.md)
- [A second `abandon --host` gave up the host's replacement](repeated-abandon-drops-the-replacement.md)
- [A repeated batch made a voter forget a change of voters](repeated-batch-forgets-voters.md)
- [A repeated leave or accepted loss had another outcome](repeated-leave-has-another-outcome.md)
- [A repeated raise hid a match if its key was just getting a log](repeated-raise-at-a-new-hold-log.md)
- [A repeated raise left a hold open for ever](repeated-raise-leaves-a-hold-open.md)
- [A lost host's replacement gave a false `never-held`](replaced-host-never-held.md)
- [A replaced store vouched while what it had lost still had one copy](replaced-store-vouches-before-the-second-copy.md)
- [A store that was replaced and put back vouched for bytes that it lacked](replaced-store-vouches.md)
- [The replicas' recipe missed a replica that replaces its own entry](replicas-recipe-misses-one-life.md)
- [With full disks, a report showed nothing](report-fails-on-full-disks.md)
- [A report called a run whole when no store had its history](report-hides-vanished-history.md)
- [Two reports of a finished run gave one interval different ends](reports-give-different-ends.md)
- [A history that was listed during a run was taken to have ended for good](restart-after-listing.md)
- [After a clock was set back, a restart followed the wrong namesake](restart-continues-the-wrong-history.md)
- [A restart forgot a receive that came after the close](restart-forgets-a-receive-after-close.md)
- [A restart took its killed predecessor for a living one](restart-just-after-kill-false-alarm.md)
- [A restart that was killed as it opened made the next one forget](restart-killed-as-it-opens-forgets.md)
- [A restart matched before it had heard what it inherits](restart-matches-before-it-inherits.md)
- [A restart gave a dead forked worker a new interval](restart-revives-dead-worker.md)
- [A restart continued the history of a second copy](restart-takes-a-namesakes-history.md)
- [With no shipper, a restart followed the wrong namesake](restart-while-shipper-away-false-alarm.md)
- [A node that restarted with no majority listed no other node](restarted-node-lists-no-peers.md)
- [Nodes that had left confirmed a restarted shipper's history](restarted-shipper-confirms-on-leavers.md)
- [A resting run waited five minutes behind an idle one](rested-run-waits-behind-idle-one.md)
- [A resting run made small runs rest, and their outages came late](resting-run-delays-small-runs.md)
- [A restore overwrote the newest backup](restore-drops-the-best-backup.md)
- [A restore elected no leader](restore-elects-no-leader.md)
- [A restore hid what an archived history had gained](restore-hides-growth-of-archived-history.md)
- [A deleted run that was restored ended `never-held`](restored-deletion-never-held.md)
- [A checker's snapshot hid a detection from a restored ledger](restored-snapshot-says-never-held.md)
- [After a restore, a store gave a lost run's histories to its namesake](restored-store-feeds-a-namesake-run.md)
- [After a restore, a run with a retention never settled](restored-trim-hides-a-hole.md)
- [A shipper could not retire from very many runs](retire-request-outgrows-frame.md)
- [A named host with no shipper kept a dead node from leaving](retired-host-blocks-leave.md)
- [A reused request key changed another project's run](reused-key-changes-another-teams-run.md)
- [Processes that came back under old names all but stopped trimming](reused-names-stop-trimming.md)
- [An export or a wait outlasted a revocation](revoked-credential-keeps-reading.md)
- [A revoked shipper's history got in through a node that was cut off](revoked-shipper-through-cut-node.md)
- [A change was made whose body came after the revocation](revoked-upload-still-changes.md)
- [A trace's ring was reported before a listed history had come](ring-reported-before-a-listed-history.md)
- [A spare host's fast clock answered future roll calls](roll-call-answer-from-the-future.md)
- [`finish --roster-seen` left out a process whose history was lost](roster-seen-omits-a-rebooted-process.md)
- [The processes seen became a roster though they could not be all](roster-seen-without-everybody.md)
- [A directory that rsync had restored passed for intact](rsync-restore-retracts-a-detection.md)
- [`run` and `notify` altered arguments that were not UTF-8](run-alters-arguments.md)
- [`run` changed its program's surroundings](run-changes-the-program.md)
- [`run` reported a failure that its own signal had caused](run-failed-a-program-that-it-stopped.md)
- [`run` forgave a failing script that had signalled its group](run-forgives-a-script-that-signals-its-group.md)
- [With a full temporary directory, `run` gave no report](run-gives-no-report-after-a-failure.md)
- [`run` never ended on a full temporary directory](run-hangs-on-full-tmpdir.md)
- [`run` undid a caller's ignoring of four signals](run-undoes-ignored-signals.md)
- [`run` waited for ever on a spool that it could not read](run-waits-for-an-unreadable-spool.md)
- [An observer that ran through a restore mixed two histories](running-observer-mixes-two-histories.md)
- [A shipper with an empty spool vouched for another of the same name](same-host-name-vouches-for-unshipped-history.md)
- [A checker of six nodes stands still for seconds, and the fleet never catches up](searches-wait-for-other-nodes.md)
- [Once a name had had a second copy, its restarts stopped trimming, or left a gap](second-copy-stops-trimming.md)
- [A second hold late in a life hid an overlap](second-hold-never-held.md)
- [Restoring one backup twice gave a false `never-held`](second-restore-never-held.md)
- [A log that was set back during a start passed the second look](set-back-log-rewritten-by-recovery.md)
- [Shippers kept their old view after the cluster was restored](shipper-ignores-a-restored-cluster.md)
- [With TLS, a shipper took more than 128 MiB](shipper-over-128-mib-with-tls.md)
- [A shipper's restart turned an old jump into a long breach](shipper-restart-spreads-an-old-jump.md)
- [A backlog that was too short kept an application from starting](short-backlog-stopped-restarts.md)
- [One flipped bit in a snapshot's manifest erased all detections](short-manifest-retracts-detections.md)
- [A signal that only its sender knew to lack a stamp was a false alarm](signal-that-only-its-sender-knows-of.md)
- [SIGTERM took a host out of its runs](sigterm-takes-a-host-out-of-its-runs.md)
- [One silent node made a report take minutes](silent-node-stalls-reports.md)
- [Two seeds of the simulation kept its story of zones past ten minutes](simulation-rereads-all-history.md)
- [A story of the simulation timed out beside the property tests](simulation-starved-beside-properties.md)
- [Nodes whose clocks differ stopped trimming, or trimmed too soon](skewed-nodes-stop-trimming.md)
- [A slewed timekeeper compared nothing, which counted as agreement](slewing-blinds-the-clock-check.md)
- [Slow backups of a cluster with observers cannot be restored](slow-backups-cannot-be-restored.md)
- [Slow evidence stopped bases and trims, and filled the disks](slow-evidence-fills-disks.md)
- [An overlap during a re-arming's commit was reported twice](slow-rearming-reports-twice.md)
- [An idle host's slow clock held up every live outage](slow-spare-host-hides-outages.md)
- [Viewers that stopped reading starved the main port](slow-viewers-starve-main-port.md)
- [A snapshot could rest on files that were never synced](snapshot-of-downloaded-table-not-synced.md)
- [A snapshot's failed sync succeeded at the second try](snapshot-sync-retried.md)
- [A snapshot waited for bytes that had been given up](snapshot-waits-for-lost-bytes.md)
- [A sole voter resigned after a pause, and an emoji in its directory stopped it for good](sole-voter-resigns-after-a-pause.md)
- [Some legal watches take quadratic or exponential work](some-watches-take-endless-work.md)
- [A stack overflow inside a Java call corrupted the history](stack-overflow-corrupts-history.md)
- [A stack overflow was logged as a full spool](stack-overflow-logs-full-spool.md)
- [A note that a start could not replace vouched for an old disk](stale-note-retracts-detections.md)
- [A late chunk of a snapshot split the ledger](stale-snapshot-splits-the-ledger.md)
- [A follower whose disk had stalled looked healthy](stalled-follower-looks-ready.md)
- [A stamp with no room at all gave a false alarm](stamp-that-does-not-fit-false-alarm.md)
- [The manual's recipe for databases misled in both directions](stamps-in-a-database.md)
- [A standby that shares its primary's name was a false outage after a trim](standby-false-outage-after-trim.md)
- [`status` ran the nodes out of heap on a large run](status-kills-nodes-with-many-watches.md)
- [`status` advised abandoning another project's history](status-shows-other-projects-run.md)
- [Each `status` stopped a large run's detections for seconds](status-stalls-detections.md)
- [A stopped founder left with the only copy](stopped-founder-leaves-with-the-only-copy.md)
- [A store that had stopped said that it lacked nothing](stopped-store-looks-complete.md)
- ["cannot open the store" named no cause](store-cannot-open-without-a-cause.md)
- [A store that restarted after a failed sync confirmed bytes that were not on its disk](store-restart-confirms-a-failed-sync.md)
- [A store took pages of a run that it had not heard of](store-takes-pages-of-an-unknown-run.md)
- [Nothing limited the sum of stored runs](stored-runs-fill-heap.md)
- [A store that could not write dropped the third copy](surplus-dropped-at-two-copies.md)
- [A node whose name resolved late stayed down](systemd-late-name-never-restarted.md)
- [A trim that a restore had taken back returned at the next start](taken-back-trim-returns.md)
- [Threads that shared a probe slowed each other to a crawl](threads-wait-for-each-other.md)
- [A checker that falls behind on over three nodes may not catch up](trailing-checker-waits-for-other-nodes.md)
- [A trim hid a counted outage that began with a life](trim-hides-counted-outage.md)
- [Once trimmed, a change after a close hid the matches of other processes](trimmed-change-after-close-hides-matches.md)
- [A base counted one interval twice](trimmed-comparisons-counted-twice.md)
- [A false alarm once a gap that had dropped a damaged stamp was trimmed](trimmed-gap-hides-damage.md)
- [A history whose backlog was truncated stayed late for ever](truncated-backlog-late-for-ever.md)
- [A TWICE that was added again missed a trimmed pair](twice-added-with-since-never-held.md)
- [A detection of `TWICE` had too low a clock](twice-gives-too-low-a-clock.md)
- [Two racers between them trimmed a key that waited under TWICE](twice-waiting-key-lost-by-racers.md)
- [Two `cluster up` at once wrecked the directory](two-cluster-ups-wreck-the-directory.md)
- [Two local clusters choose the same ports](two-clusters-choose-one-port.md)
- [A hold that met two counts gave a later cut](two-hold-terms-later-cut.md)
- [Two of three voters' disks are lost](two-of-three-disks-lost.md)
- [Two requests passed the limit on terms together](two-requests-pass-one-limit.md)
- [Two silent nodes could leave with the only copies](two-silent-nodes-leave-with-the-only-copies.md)
- [A former leader served entries that were never committed](uncommitted-tail-served-as-committed.md)
- [The last events of a host that left uncompared lay after its breach](uncompared-host-ahead-false-alarm.md)
- [An uncompared host hides an overlap between two that were compared](uncompared-host-hides-overlap.md)
- [The report of a live run with no watch exited with 0](unfinished-run-with-no-watch-exits-0.md)
- [A wrong clock that no comparison notices](unnoticed-clocks.md)
- [`ALL NOT` missed a key that also names a process](unowned-key-names-a-process.md)
- [A replaced store vouches while the only other copy has an unreadable block](unreadable-block-vouches.md)
- [A shipper vouched on SIGTERM for a directory that it could not read](unreadable-spool-vouched-on-sigterm.md)
- [One unreadable block in the store's log kept a node from starting](unreadable-store-log-stops-the-node.md)
- [A restart matched a predecessor that it could not see](unseen-predecessor-false-alarm.md)
- [Bytes behind a hole counted as trimmed while a node was silent](untrimmed-bytes-count-as-trimmed.md)
- [A breach that lasted across the upgrade never ended](upgrade-breach-never-ends.md)
- [After an upgrade, a finished run's report gave other ends](upgrade-changes-reported-ends.md)
- [An upgrade changed the JSON of detections that had been shown](upgrade-changes-shown-detections.md)
- [An upgrade counts a clock's jump again](upgrade-counts-a-jump-again.md)
- [An upgrade accepted a request that had been refused](upgrade-replays-refused-request.md)
- [The upgrade's steps retired a host, which gave wrong verdicts](upgrade-retires-idle-host.md)
- [An upgrade gave verdicts to the wrong watches](upgrade-shifts-watch-ids.md)
- [The probes of 0.4.0 and later ones spell some keys differently](upgrade-splits-keys.md)
- [After an upgrade, a run passed on one node and failed on the others](upgrade-splits-known.md)
- [An upgrade with one full disk stopped the ledger](upgrade-with-one-full-disk-stops-cluster.md)
- [An upgraded cluster of one node waited for nodes that had left](upgraded-last-node-waits-for-leavers.md)
- [verify could not prove an outage under both FOR and WITHIN](verify-doubts-outage-under-within.md)
- [`verify` refuted a late watch's outage, which stopped the trims](verify-refutes-late-outage.md)
- [`verify` refuted a true detection on two processes of one name](verify-refutes-namesakes.md)
- [verify refuted a proof that numbered holds in two ways](verify-refutes-star-beside-key.md)
- [A repeated `finish` or `watch add` had another outcome](vetting-breaks-repeats.md)
- [A voter would not vote for those who were seated while it was down](voter-refuses-voters-that-it-missed.md)
- [Two intact voters waited for a log that was gone](voter-waits-for-a-log-that-is-gone.md)
- [A leave kept 18 KB of 7 MB of confirmed history](vouches-as-hole-is-filled.md)
- [A waiter for verdicts was refused after two seconds, though it had twenty](waiter-refused-after-one-slow-sync.md)
- [Waiters for verdicts took all of a port's threads](waiters-take-all-threads.md)
- [Waits ended for the wrong reason](waits-end-too-soon.md)
- [Adding many watches with globs froze the ledger](watch-add-freezes-cluster.md)
- [Two common forms of webhook URL delivered nothing](webhook-url-forms.md)
- [After a kill, each rise walked through the dead process's intervals](while-alive-quadratic-after-kill.md)
- [One detection of over 15 MiB stopped every watch of its run](wide-detection-stops-all-watches.md)
- [Wide matches were dropped, or given ends that were too early](wide-match-dropped-between-turns.md)
- [A wide proof kept bounds for history that had come meanwhile](wide-proof-keeps-needless-bounds.md)
- [A shipper of the wrong project erased the trace of a deleted spool](wrong-project-shipper-never-held.md)
- [The loss of a zone during a leave stopped the ledger](zone-lost-during-a-leave.md)
- [`status` let a zone go that had every copy](zone-status-ignores-missing-copies.md)
