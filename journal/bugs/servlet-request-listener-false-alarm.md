# A flag that a request's listener lowered was a false alarm

Found by the tester of `clients`, a model.

**How it showed.** What a request held was released in `requestDestroyed`, as request-scoped beans are. The client got its answer only afterwards, and was reported with the server.

**Cause.** The last stamp was taken as the filter returned. Containers call request listeners after that, and send a buffered response later still.

**Fix.** The filter puts a listener of its own first in the container's list, so that it hears of the end last, and renews the stamp.

**Not taken.** A listener for the user to register. It would have to come before all others, which one from `web.xml` defeats.

**Cost.** The list is reached by reflection, in Tomcat and Jetty only. Each request has one more attribute.

**Test.** `ServletVerdicts.whatARequestsListenerDoesAtItsEndIsStamped`.
