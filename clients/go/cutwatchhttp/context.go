package cutwatchhttp

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A doubtingContext records a doubt before it tells the handler that the client has gone.
type doubtingContext struct {
	// A standard context, since only that cancels those derived from it at once.
	context.Context
	cancel       context.CancelFunc
	servers      context.Context
	request      incoming
	handlerEnded atomic.Bool // The server then cancels the context by itself.
	watching     sync.Once
	passingOn    sync.Once
}

func newDoubtingContext(servers context.Context, request incoming) *doubtingContext {
	c := &doubtingContext{servers: servers, request: request}
	if deadline, ok := servers.Deadline(); ok {
		c.Context, c.cancel = context.WithDeadline(onlyValues{servers}, deadline)
		c.watch() // Or the timer would outlive the request.
	} else {
		c.Context, c.cancel = context.WithCancel(onlyValues{servers})
	}
	return c
}

func (c *doubtingContext) Done() <-chan struct{} {
	c.watch()
	c.catchUp()
	return c.Context.Done()
}

func (c *doubtingContext) Err() error {
	c.catchUp()
	return c.Context.Err()
}

// Value lets context.Cause find the cause of an outer cancellation.
func (c *doubtingContext) Value(key any) any {
	if c.Context.Err() != nil && c.servers.Err() != nil {
		return c.servers.Value(key)
	}
	return c.Context.Value(key)
}

func (c *doubtingContext) watch() {
	c.watching.Do(func() {
		if done := c.servers.Done(); done != nil {
			go func() {
				<-done
				c.catchUp()
			}()
		}
	})
}

// catchUp follows each call in which the server may cancel, since the handler may look only once.
func (c *doubtingContext) catchUp() {
	err := c.servers.Err()
	if err == nil {
		return
	}
	c.passingOn.Do(func() {
		if deadline, ok := c.Deadline(); ok && err == context.DeadlineExceeded && time.Until(deadline) <= 0 {
			<-c.Context.Done() // Its own timer is due, and gives the same error.
		} else if err == context.Canceled && !c.handlerEnded.Load() {
			c.request.brokeOff()
		}
		c.cancel()
	})
}

type onlyValues struct{ context.Context }

func (onlyValues) Deadline() (time.Time, bool) { return time.Time{}, false }
func (onlyValues) Done() <-chan struct{}       { return nil }
func (onlyValues) Err() error                  { return nil }
