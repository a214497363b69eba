package voter

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"

	"braid/internal/base/running"
)

// A process is the parent's handle on a child. Etcd panics in goroutines of its
// own, for instance on a damaged log, and must not take the node with it.
type process struct {
	pid   int
	calls *rpc.Client
	stop  func()
	ended chan struct{}
}

func startProcess(orders childOrders, workDir string, log *slog.Logger) (*process, error) {
	text, err := json.Marshal(orders)
	if err != nil {
		return nil, err
	}
	cmd := running.Child(context.Background(), childEnv+"="+string(text))
	cmd.Args = []string{os.Args[0], orders.Group.name("ledger-member")} // for ps
	cmd.Dir = workDir
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	complaints, errComplaints := cmd.StderrPipe()
	for _, err := range []error{errIn, errOut, errComplaints} {
		if err != nil {
			return nil, err
		}
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the ledger's process: %w", err)
	}
	p := &process{pid: cmd.Process.Pid, calls: rpc.NewClient(pipes{out, in}), ended: make(chan struct{})}
	p.stop = func() {
		_ = cmd.Process.Kill() // it may have ended already
		<-p.ended
	}
	go func() {
		defer close(p.ended)
		relay(complaints, log)
		log.Debug("ledger: member ended", "how", cmd.Wait())
	}()
	return p, nil
}

// tooEarlyToVersion is an error that etcd logs at every new member, and mends by itself.
const tooEarlyToVersion = "failed to update storage version"

// relay logs the child's errors until it ends.
func relay(complaints io.Reader, log *slog.Logger) {
	for lines := bufio.NewReader(complaints); ; {
		line, _, err := lines.ReadLine()
		if err != nil {
			return
		}
		var entry struct{ Level, Msg, Error string }
		if json.Unmarshal(line, &entry) != nil {
			log.Warn("ledger: etcd says", "line", string(line))
		} else if entry.Msg != tooEarlyToVersion {
			log.Info("ledger: etcd says", "level", entry.Level, "what", entry.Msg, "err", entry.Error)
		}
	}
}

func (p *process) begin(method string, arg any) <-chan *rpc.Call {
	return p.calls.Go("Control."+method, arg, new(Report), nil).Done
}

func reportOf(call *rpc.Call) (Report, error) { return *call.Reply.(*Report), call.Error }

func (p *process) call(ctx context.Context, method string, arg any) (Report, error) {
	select {
	case call := <-p.begin(method, arg):
		return reportOf(call)
	case <-ctx.Done():
		return Report{}, ctx.Err()
	}
}
