# A Python signal handler that joined a thread hung the service

Found by the tester of `probes`, a model.

**Showed as** a service that never stopped at SIGTERM, even with no run configured.

**Cause.** A call held a lock, Python ran the handler inside the call, and the thread that the handler joined waited for the lock.

**Fix.** Calls take no lock. A call drafts its effects as a list of built-in calls, and one more built-in runs them, during which no Python code can. The first of them fails if another call has committed
since the draft began, and the call then starts again. So a handler, a finalizer or a fork finds every call either done or not begun.

| option | why not |
| --- | --- |
| Block signals in a call | Another thread takes the signal, and the main thread still runs the handler |
| Hand the main thread's calls to another thread | Two thread switches a call |
| Wrap the application's handlers | It changes what `signal.getsignal` returns, which asyncio reads |

**Cost.** A change takes about twice as long: 20 µs against 9 on a loaded machine, and a stamp 10 against 5.

**Test.** `test_a_handler_can_wait_for_a_thread_that_calls_the_probe`, which interrupts a call at each of its lines.
