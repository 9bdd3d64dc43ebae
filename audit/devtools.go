package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
)

// devTools is a client of the Chrome DevTools Protocol on the pipes of --remote-debugging-pipe.
type devTools struct {
	writer io.Writer
	// closed is closed when the browser's output ends.
	closed chan struct{}

	mutex     sync.Mutex
	callCount int
	calls     map[int]chan devToolsMessage
}

// devToolsMessage has the fields that the audit reads from a reply or an event.
type devToolsMessage struct {
	ID        int
	SessionID string
	Method    string
	Params    struct{ Payload string }
	Result    struct{ TargetID, SessionID string }
	Error     *struct{ Message string }
}

var errBrowserClosed = errors.New("the browser has exited")

// sendCommand sends a command to a page's session, or to the browser if sessionID is empty, and returns the channel of its reply.
func (d *devTools) sendCommand(sessionID, method string, parameters map[string]any) <-chan devToolsMessage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.callCount++
	reply := make(chan devToolsMessage, 1)
	d.calls[d.callCount] = reply
	text, _ := json.Marshal(struct { // The parameters have only encodable values.
		ID         int            `json:"id"`
		SessionID  string         `json:"sessionId,omitempty"`
		Method     string         `json:"method"`
		Parameters map[string]any `json:"params,omitempty"`
	}{d.callCount, sessionID, method, parameters})
	_, _ = d.writer.Write(append(text, 0)) // It fails only if the browser has exited, which closes d.closed.
	return reply
}

// callMethod is sendCommand that waits for the reply.
func (d *devTools) callMethod(sessionID, method string, parameters map[string]any) (devToolsMessage, error) {
	select {
	case reply := <-d.sendCommand(sessionID, method, parameters):
		if reply.Error != nil {
			return reply, fmt.Errorf("%s: %s", method, reply.Error.Message)
		}
		return reply, nil
	case <-d.closed:
		return devToolsMessage{}, errBrowserClosed
	}
}

// readMessages passes each event to handleEvent, until output ends.
func (d *devTools) readMessages(output io.Reader, handleEvent func(devToolsMessage)) {
	defer close(d.closed)
	for text := range queueLines(output, 0) {
		var message devToolsMessage
		if json.Unmarshal(text[:len(text)-1], &message) != nil {
			continue // Other methods have fields of the same names and other types.
		}
		if message.ID == 0 {
			handleEvent(message)
			continue
		}
		d.mutex.Lock()
		d.calls[message.ID] <- message
		delete(d.calls, message.ID)
		d.mutex.Unlock()
	}
}
