# Full size

## The questions

So far 75 shippers shared a machine, and so its clock, its kernel and the moment of its ticks. What are the fleet's delay and cost when each of its 300 hosts is a machine of its own?
And do 1,000 hosts hold a p99 of 200 ms, at 0.007 cores a shipper?

The first takes six machines of 4 cores for the nodes, and 300 for the hosts. Those have two cores, since [one was too little](thousand-machines.md#the-run) for a service and its tunnel. The second takes as many machines as can be had.
