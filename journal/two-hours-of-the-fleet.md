# Two hours of the fleet

## The question

A replay shows that the checker's state is flat for days, but has no JVM that ages, no ledger under elections, and no disks that are repaired. Are the real fleet's answers right after two hours with faults throughout?
Are its CPU, memory, disk and delay the same in the second hour as in the first?

One machine cannot give six nodes and 300 shippers cores of their own, or lose power. The smallest cluster that answers it has six machines of 4 cores for the nodes, and four of 8 for the service.
