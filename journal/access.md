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

The price: there are no roles, and revoking means a restart of everything.

## Viewers

To look at the page, a person needed the credential, which can delete every run, and a resolver override for the
certificate's one name. These options were argued, and only the last was built.

| option | why not |
| --- | --- |
| Make the credential an authority that signs nodes' names and viewers' certificates | A browser that trusts it lets every host with the credential pose as other sites. All three protocols would have to tell a viewer's certificate from a member's |
| A password on the main port | That port could no longer demand a client certificate, so one missed check would open `/peer/` and the changes |
| A password derived from the credential | Revoking one viewer would restart every node and shipper |
| **A port of its own, with its own certificate and password** | Chosen |

That port's server has no route that changes anything, and threads of its own. Its files are PEM, so a certificate from
the user's own authority drops in.

## What went wrong

Loopback needs no TLS, so measurements on one machine hid its cost. [The data path's page](cheaper-data-path.md) has both cases.

- The shipper ran without the optimising compiler, which alone uses the AES instructions: 0.39 cores, against 0.095 now.
- A thousand shippers that dialled at once took 19.7 s to be confirmed, with handshakes on the store's own thread, and 10.7 s without.
