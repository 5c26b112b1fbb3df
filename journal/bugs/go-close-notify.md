# A Go handler that polled `CloseNotify` never learned that its client had gone

Found by the tester of users' tasks, a model, on real programs.

**How it showed.** A handler committed a request a second after its client had left. Under an outer deadline, one was told of a client that was still there.

**Cause.** Each call made a new channel, which a goroutine filled later, from the context and not from the server's own channel.

**Fix.** One channel for each response, which relays the server's after a doubt. Each call first looks at the server's.

**Cost.** A response whose handler calls `CloseNotify` has two channels and a goroutine, until the client goes or the handler returns. Every other response has a larger struct and one `sync.Once`. It was not measured.

**Tests.** `gone_test.go`.
