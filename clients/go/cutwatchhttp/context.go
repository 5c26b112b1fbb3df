package cutwatchhttp

import (
	"context"
	"sync"
	"sync/atomic"
)

// A doubtingContext records a doubt before it tells the handler that the client has gone.
type doubtingContext struct {
	context.Context
	request      incoming
	handlerEnded atomic.Bool // The server then cancels the context by itself.
	watching     sync.Once
	passingOn    sync.Once
	done         chan struct{}
}

func (c *doubtingContext) Done() <-chan struct{} {
	c.watching.Do(func() {
		if c.Context.Done() != nil {
			c.done = make(chan struct{})
			go c.passOnCancellation()
		}
	})
	if c.Context.Err() != nil { // The caller may look only once, so it cannot be left to the goroutine.
		c.passOnCancellation()
	}
	return c.done
}

func (c *doubtingContext) Err() error {
	err := c.Context.Err()
	if err != nil {
		<-c.Done()
	}
	return err
}

func (c *doubtingContext) passOnCancellation() {
	<-c.Context.Done()
	c.passingOn.Do(func() {
		if !c.handlerEnded.Load() && c.Context.Err() == context.Canceled {
			c.request.brokeOff()
		}
		close(c.done)
	})
}
