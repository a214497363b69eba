package lab

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
)

// An invitation is what a guest reads on its standard input.
type invitation struct {
	Dir     string      `json:"dir"`
	Out     string      `json:"out"`
	Scratch string      `json:"scratch"`
	Sites   []guestSite `json:"sites"`
	Jobs    []guestJob  `json:"jobs"`
}

type guestSite struct {
	Name      piece.Site `json:"name"`
	Slots     int        `json:"slots"`
	Addr      netip.Addr `json:"addr"`
	Namespace string     `json:"namespace"`
}

type guestJob struct {
	Name string  `json:"name"`
	SQL  string  `json:"sql"`
	AtS  float64 `json:"at_s"`
}

// RunGuest lends the scenario's network to another engine, so that the two can be
// compared. The guest is a shell command; bench/lab.md says what it reads and prints.
// Only the events of links are played: the guest's nodes are its own affair.
func RunGuest(ctx context.Context, s *scenario.Scenario, guest string, o Options) (_ *Report, err error) {
	if o.Out, err = filepath.Abs(o.Out); err != nil {
		return nil, err
	}
	if err := errors.Join(emptyOut(o.Out), os.MkdirAll(filepath.Join(o.Out, "logs"), 0o755)); err != nil {
		return nil, err
	}
	c := &cluster.Cluster{Config: cluster.Config{Sites: s.Sites}}
	if c.Network, err = network.Start(s.Sites, s.Links); err != nil {
		return nil, err
	}
	defer c.Close()
	scratch, err := os.MkdirTemp("", "braid-lab-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	linksOnly := *s
	linksOnly.Events = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return !ofLinks(e) })
	n := &night{Scenario: &linksOnly, Options: o, cluster: c, report: new(Report)}
	if err := n.host(ctx, guest, scratch); err != nil {
		return nil, fmt.Errorf("host the guest: %w", err)
	}
	return n.report, n.report.write(o.Out)
}

func (n *night) invitation(scratch string) invitation {
	in := invitation{Dir: n.Dir, Out: n.Out, Scratch: scratch}
	for _, site := range n.Sites {
		net := n.cluster.Network
		in.Sites = append(in.Sites, guestSite{site.Name, site.Nodes * max(site.Cores, 1), net.Addr(site.Name), net.Path(site.Name)})
	}
	for _, job := range n.Jobs {
		in.Jobs = append(in.Jobs, guestJob{job.Name, job.SQL, seconds(job.At)})
	}
	return in
}

// host runs the guest from its start until the night is over.
func (n *night) host(ctx context.Context, guest, scratch string) error {
	text, err := json.Marshal(n.invitation(scratch))
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "sh", "-c", guest)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(text), os.Stderr
	// As the first process of a namespace, it takes all that it started with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL}
	printed, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	defer cmd.Wait()
	defer cmd.Process.Kill()
	lines := bufio.NewReader(printed)
	if line, _ := lines.ReadString('\n'); line != "ready\n" {
		return fmt.Errorf(`it printed %q in place of "ready"; see %s/logs`, line, n.Out)
	}
	n.report.LoadS = secondsSince(began)
	meter, err := startMeter(n.cluster)
	if err != nil {
		return err
	}
	n.zero = time.Now()
	running, end := context.WithTimeout(ctx, n.Timeout)
	context.AfterFunc(running, func() { cmd.Process.Kill() })
	faults := n.startFaults(running)
	err = n.hear(running, lines)
	end()
	return errors.Join(err, meter.stop(n.report), faults.wait(), ctx.Err())
}

// hear notes how each of the guest's jobs ends, by the lab's own clock.
func (n *night) hear(ctx context.Context, lines io.Reader) error {
	ends, decoder := map[string]JobReport{}, json.NewDecoder(lines)
	for len(ends) < len(n.Jobs) && ctx.Err() == nil {
		var end JobReport
		if err := decoder.Decode(&end); err == nil {
			end.EndedS = secondsSince(n.zero)
			ends[end.Name] = end
		} else if ctx.Err() == nil {
			return fmt.Errorf("read a job's end, after %d of %d: %w; see %s/logs", len(ends), len(n.Jobs), err, n.Out)
		}
	}
	for _, job := range n.Jobs {
		end, ok := ends[job.Name]
		if !ok {
			end = JobReport{Name: job.Name, State: unfinished, EndedS: secondsSince(n.zero)}
		}
		end.SubmittedS = seconds(job.At)
		n.report.Jobs = append(n.report.Jobs, end)
	}
	return nil
}
