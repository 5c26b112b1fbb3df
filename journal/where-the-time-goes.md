# Where the time goes

## The question

At the fleet's full size, on separate machines, are the nodes busy, waiting, or held up by a few? One machine of 32 cores
cannot say: the fleet takes 20 to 32 cores for the debugger alone, and loopback has no round trip.

The smallest cluster that answers it has the six nodes of 4 cores that the target names, and four machines of 8 cores
for the service and its 300 shippers.
