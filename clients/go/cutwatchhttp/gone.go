package cutwatchhttp

import (
	"net/http"
	"sync"
)

// A closeRelay records a doubt before it passes on the server's word that the client has gone.
type closeRelay struct {
	ctx   *doubtingContext
	http2 bool

	starting sync.Once
	servers  <-chan bool
	gone     chan bool
	ended    chan struct{}
}

// channel gives the same one each time, since a handler may poll it.
func (c *closeRelay) channel(server http.ResponseWriter) <-chan bool {
	c.starting.Do(func() {
		c.gone, c.ended = make(chan bool, 1), make(chan struct{})
		if notifier, ok := find[http.CloseNotifier](server); ok {
			c.servers = notifier.CloseNotify()
		}
		if !c.catchUp() {
			go c.await()
		}
	})
	c.catchUp()
	return c.gone
}

func (c *closeRelay) catchUp() (passed bool) {
	select {
	case <-c.servers:
		c.passOn()
		return true
	default:
		return false
	}
}

func (c *closeRelay) await() {
	var cancelled <-chan struct{}
	if c.servers == nil { // An outer wrapper hides the server's own.
		cancelled = c.ctx.Done()
	}
	select {
	case <-c.servers:
		c.passOn()
	case <-cancelled:
		c.passOn()
	case <-c.ended:
		if c.http2 { // That server tells of every stream's end.
			c.passOn()
		}
	}
}

func (c *closeRelay) passOn() {
	if !c.ctx.handlerEnded.Load() {
		c.ctx.request.brokeOff()
	}
	select {
	case c.gone <- true:
	default:
	}
}

// end follows the handler's return.
func (c *closeRelay) end() {
	c.starting.Do(func() {})
	if c.ended != nil {
		close(c.ended)
	}
}
