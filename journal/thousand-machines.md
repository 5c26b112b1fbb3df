# A thousand machines

**The question.** Do 1,000 hosts, each a machine with its own shipper, clock and TLS links, keep a median delay of 50 ms and a p99 of 200, at 0.02 cores a shipper? And are the answers right while a node and some hosts are lost?

One machine of 32 cores cannot say. It held 300 shippers at 45 and 88 ms, but they shared one clock, a loopback with no delay, and each other's warm kernel. A thousand would take 80 GiB and half of its cores.

**The plan.**

1. Rehearse with 1,000 shippers on ten machines, and with 30 machines of one core that each carry what a host of the large run will. That shows the nodes' side and the hosts' side, for a sixth of the cores.
2. Run once on 1,000 machines: six nodes, one driver, and 993 hosts of one core, with 10,030 processes on real sockets.

**A second question**, for a smaller cluster: how much do three and twelve nodes hold when they share no cores with the load, and what does the loss of a checking machine cost at the peak?
At 15M messages a second the service alone takes ten cores, and twelve nodes of 8 cores do not fit one machine.
