# Who may connect

**Problem.** Histories hold an application's keys and notes, and any client can delete a run. Nodes and shippers are
on up to a thousand machines, which come and go during a run.

**Options**, argued and not measured. Only the last was built.

| option | why not |
| --- | --- |
| Plain links, on a network that is trusted | One wrong `--listen` opens the cluster to all |
| A token in each request | It needs encryption anyway, and a check in each of three protocols |
| A certificate for each machine | It needs an authority, and a step for each machine that is added or replaced |
| **One key and its self-signed certificate, which both ends of every link show** | Chosen |

It is one file to copy, and the same mutual TLS serves HTTP, the stores and the ledger. Without it nothing listens or
dials beyond loopback. The certificate is valid at any date, so a wall clock that jumps cuts no link.

The price: there are no roles, a browser needs [setting up](../docs/explain.md#with-a-credential), and revoking means a
restart of everything.

## What went wrong

Loopback needs no TLS, so measurements on one machine hid its cost. [The data path's page](cheaper-data-path.md) has both cases.

- The shipper ran without the optimising compiler, which alone uses the AES instructions: 0.39 cores, against 0.095 now.
- A thousand shippers that dialled at once took 19.7 s to be confirmed, with handshakes on the store's own thread, and 10.7 s without.
