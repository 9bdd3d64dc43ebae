package tracker

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"
)

const (
	maxQueuedBytes = 128 << 10
	writeTimeout   = 10 * time.Second
)

// sender writes to a WebSocket without blocking its caller. It has a goroutine only while messages are queued.
type sender struct {
	socket *websocket.Conn

	mutex sync.Mutex
	// queue starts with the message being written. A nil message closes the socket.
	queue       [][]byte
	queuedBytes int
}

func newSender(socket *websocket.Conn) *sender { return &sender{socket: socket} }

// send queues message, or drops it if the queue is full: peers repeat lost signals.
func (s *sender) send(message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queuedBytes+len(message) > maxQueuedBytes {
		return
	}
	s.queue = append(s.queue, message)
	s.queuedBytes += len(message)
	if len(s.queue) == 1 {
		go s.writeQueue(message)
	}
}

// close closes the socket after the queued messages.
func (s *sender) close() { s.send(nil) }

func (s *sender) writeQueue(message []byte) {
	for {
		if message == nil {
			_ = s.socket.Close(websocket.StatusNormalClosure, "") // The socket is closed after an error too.
		} else {
			ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
			if s.socket.Write(ctx, websocket.MessageText, message) != nil {
				_ = s.socket.CloseNow() // The reader of the socket reports the failure.
			}
			cancel()
		}
		s.mutex.Lock()
		s.queuedBytes -= len(message)
		if s.queue = s.queue[1:]; len(s.queue) == 0 {
			s.queue = nil
			s.mutex.Unlock()
			return
		}
		message = s.queue[0]
		s.mutex.Unlock()
	}
}
