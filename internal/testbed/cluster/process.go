package cluster

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

// exitTimeout is how long a tab may take to leave gracefully before it is killed.
const exitTimeout = 5 * time.Second

// process is the operating system process of one tab. Its methods ignore
// failures, which mean that it has ended: readMessages reports that.
type process struct {
	command  *exec.Cmd
	input    io.WriteCloser
	commands *gob.Encoder
	messages *gob.Decoder
}

func startProcess(tabCommand []string, config *tabConfig) (*process, error) {
	command := exec.Command(tabCommand[0], tabCommand[1:]...)
	// A tab needs a small part of one core, so more threads would only add scheduling work.
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	command.Stderr, command.SysProcAttr = os.Stderr, newProcessAttributes()
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &process{command: command, input: input, commands: gob.NewEncoder(input), messages: gob.NewDecoder(bufio.NewReader(output))}
	_ = p.commands.Encode(config)
	return p, nil
}

// readMessages passes each message to handle until the process ends, and returns the error of its exit.
func (p *process) readMessages(handle func(*message)) error {
	for {
		var next message
		err := p.messages.Decode(&next)
		if err == nil {
			handle(&next)
			continue
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return p.command.Wait()
		}
		p.sendSignal(os.Kill)
		return errors.Join(err, p.command.Wait())
	}
}

func (p *process) sendCommand(next command) { _ = p.commands.Encode(next) }

func (p *process) sendSignal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) stopGracefully() {
	_ = p.input.Close()
	time.AfterFunc(exitTimeout, func() { p.sendSignal(os.Kill) })
}
