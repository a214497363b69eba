package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
)

// A fault's strike starts it, holds it and ends it. It returns what it saw
// that proves the fault, or else an error.
type fault struct {
	kind, target string
	strike       func(context.Context) (proof string, err error)
}

// restRounds lie between two faults that destroy data, for repairs. Without
// them, wiping most voters in turn would lose the ledger, as it must.
const restRounds = 2

// tearStream is far from the clients' random streams.
const tearStream = 1 << 40

// A drawer draws faults that braid promises to survive.
type drawer struct {
	*run
	*rand.Rand
	hold time.Duration
	// frail is each site's two nodes whose disks may be destroyed, which leaves a copy of every split.
	frail map[piece.Site][]int
}

// drawRounds gives each round up to three faults, at different sites. At most
// one of them takes out a site or a link, and at most one destroys data.
func (r *run) drawRounds(draw *rand.Rand) (rounds [][]fault) {
	d := &drawer{run: r, Rand: draw, frail: map[piece.Site][]int{}}
	for _, site := range r.sites {
		d.frail[site.Name] = d.Perm(site.Nodes)[:2]
	}
	for faults, rested := 0, restRounds; faults < r.Faults; faults += len(rounds[len(rounds)-1]) {
		d.hold = time.Duration(500+d.IntN(9000)) * time.Millisecond
		order := d.Perm(len(r.sites))
		round := []fault{d.atPoint()}
		switch d.IntN(12) {
		case 0:
			rounds = append(rounds, []fault{d.kill("power", "")})
			continue
		case 1, 2, 3, 4, 5, 6:
			round = append(round, d.ofSite(r.sites[order[0]].Name, r.sites[order[1]].Name))
		}
		if rested++; rested > restRounds {
			round, rested = append(round, d.ofDisk(r.sites[order[2]])), 0
		} else {
			round = append(round, d.ofNode(r.sites[order[2]]))
		}
		rounds = append(rounds, round)
	}
	return rounds
}

func (d *drawer) ofSite(site, other piece.Site) fault {
	switch d.IntN(6) {
	case 0:
		return d.kill("kill-site", string(site))
	case 1:
		return d.pause("pause-site", string(site))
	case 2, 3:
		return d.silence("cut-site", scenario.Event{Cut: string(site)}, network.Link{From: site, To: other})
	case 4:
		return d.silence("cut-link", scenario.Event{Link: []piece.Site{site, other}, Mbps: new(0.0)}, network.Link{From: other, To: site})
	}
	return d.silence("cut-one-way", scenario.Event{Link: []piece.Site{site, other}, Mbps: new(0.0), OneWay: true}, network.Link{From: site, To: other})
}

func (d *drawer) ofNode(site scenario.Site) fault {
	name := string(site.Node(d.IntN(site.Nodes)))
	n := d.cluster.Nodes(name)[0]
	switch d.IntN(4) {
	case 0:
		return d.kill("kill", name)
	case 1:
		return d.pause("pause", name)
	case 2:
		return d.held("slow", name, func() (func() error, error) { return n.Slow(), nil }, func() (string, error) { return stopped(n) })
	}
	return d.held("full-disk", name, func() (func() error, error) { return n.Unfill, nil }, func() (string, error) { return fill(n) })
}

func (d *drawer) ofDisk(site scenario.Site) fault {
	name := string(site.Node(d.frail[site.Name][d.IntN(2)]))
	switch d.IntN(4) {
	case 0:
		// Bad bytes lie unseen for a while, so two bad nodes could hold all of a site's copies of a part.
		return d.corrupt(d.cluster.Nodes(string(site.Node(d.frail[site.Name][0])))[0])
	case 1:
		return d.restore("rewind", scenario.Event{Rewind: name})
	case 2:
		if !slices.Contains(d.holders, site) {
			return d.restore("wipe-site", scenario.Event{Wipe: string(site.Name)})
		}
	}
	return d.restore("wipe", scenario.Event{Wipe: name})
}

// held is a fault that lasts for the round's time, counted from its proof.
func (d *drawer) held(kind, target string, start func() (undo func() error, err error), prove func() (string, error)) fault {
	hold := d.hold
	return fault{kind, target, func(ctx context.Context) (proof string, err error) {
		undo, err := start()
		if err != nil {
			return "", err
		}
		err = d.eventually(ctx, func() (err error) {
			proof, err = prove()
			return err
		})
		cluster.Sleep(ctx, hold)
		return proof, errors.Join(err, undo())
	}}
}

func (d *drawer) injected(kind string, event scenario.Event, prove func() (string, error)) fault {
	_, target := event.What()
	return d.held(kind, target, func() (func() error, error) { return d.cluster.Inject(event) }, prove)
}

func (d *drawer) kill(kind, target string) fault {
	nodes := d.cluster.Nodes(target)
	var pids []int
	// Half of the nodes lose power, by dice of their own, which change no other draw of the seed.
	dice := rand.New(rand.NewPCG(d.Seed, tearStream+uint64(d.hold)))
	return d.held(kind, target, func() (func() error, error) {
		for _, n := range nodes {
			pids = append(pids, n.PID())
		}
		err := cluster.Each(nodes, (*cluster.Node).Kill)
		for _, n := range nodes {
			if err == nil && dice.IntN(2) == 0 {
				_, err = n.Tear(dice)
			}
		}
		return func() error { return cluster.Each(nodes, (*cluster.Node).Restart) }, err
	}, func() (string, error) {
		if slices.ContainsFunc(pids, func(pid int) bool { return pid != 0 && syscall.Kill(pid, 0) == nil }) {
			return "", fmt.Errorf("one of the processes %v lives", pids)
		}
		return fmt.Sprintf("the processes %v are gone", pids), nil
	})
}

func (d *drawer) pause(kind, target string) fault {
	return d.injected(kind, scenario.Event{Pause: target}, func() (string, error) { return stopped(d.cluster.Nodes(target)...) })
}

func stopped(nodes ...*cluster.Node) (string, error) {
	var pids []int
	for _, n := range nodes {
		process, err := procfs.NewProc(n.PID())
		if err != nil {
			return "", err
		}
		if stat, err := process.Stat(); err != nil || stat.State != "T" {
			return "", fmt.Errorf("%s is in the state %q", n.Name, stat.State)
		}
		pids = append(pids, process.PID)
	}
	return fmt.Sprintf("the processes %v are stopped", pids), nil
}

// silence proves a cut by the link's counter. Keepalives never let a sound link rest.
func (d *drawer) silence(kind string, event scenario.Event, link network.Link) fault {
	const watch = 1200 * time.Millisecond
	return d.injected(kind, event, func() (string, error) {
		before, err := d.cluster.Network.Bytes()
		time.Sleep(watch)
		after, err2 := d.cluster.Network.Bytes()
		if err := errors.Join(err, err2); err != nil || after[link] != before[link] {
			return "", errors.Join(err, fmt.Errorf("%v carried %d bytes", link, after[link]-before[link]))
		}
		return fmt.Sprintf("the counter of %v stood at %d for %v", link, after[link], watch), nil
	})
}

func fill(n *cluster.Node) (string, error) {
	if err := n.Fill(); err != nil {
		return "", err
	}
	path := filepath.Join(n.Data, "one-more-page")
	defer os.Remove(path)
	if err := os.WriteFile(path, make([]byte, 4096), 0o600); !errors.Is(err, syscall.ENOSPC) {
		return "", fmt.Errorf("a write gave %v", err)
	}
	return "a write found no space", nil
}

// restore wipes or rewinds, and shows that a file from just before is gone.
func (d *drawer) restore(kind string, event scenario.Event) fault {
	_, target := event.What()
	witness := filepath.Join(d.cluster.Nodes(target)[0].Data, "store", "tmp", "witness")
	return d.held(kind, target, func() (func() error, error) {
		if err := d.eventually(context.Background(), func() error { return os.WriteFile(witness, nil, 0o600) }); err != nil {
			return nil, err
		}
		d.wiped.Store(target, true)
		return d.cluster.Inject(event)
	}, func() (string, error) {
		if _, err := os.Stat(witness); err == nil {
			return "", errors.New("the disk has kept its latest file")
		}
		left, err := d.cluster.Nodes(target)[0].Stored()
		return fmt.Sprintf("the disk has lost its latest file, and stores %d", len(left)), err
	})
}

func (d *drawer) corrupt(n *cluster.Node) fault {
	return fault{"corrupt", string(n.Name), func(ctx context.Context) (proof string, err error) {
		var files int
		err = d.eventually(ctx, func() (err error) {
			if files, err = n.Corrupt(); files == 0 {
				err = errors.Join(err, errors.New("the node stores no file"))
			}
			return err
		})
		return fmt.Sprintf("%d files have a byte flipped", files), err
	}}
}

// atPoint kills or stalls whichever node first reaches a crash point.
func (d *drawer) atPoint() fault {
	point, hold := crash.Points[d.IntN(len(crash.Points))], d.hold
	kind, signal := "crash-at-", syscall.SIGKILL
	if d.IntN(3) == 0 {
		kind, signal = "stall-at-", syscall.SIGSTOP
	}
	return fault{kind + string(point), "any", func(ctx context.Context) (string, error) {
		trap, err := point.Arm(d.cluster.CrashDir(), signal)
		if err != nil {
			return "", err
		}
		missed := d.eventually(ctx, func() error {
			if trap.Armed() {
				return errors.New("no node reached it")
			}
			return nil
		})
		pid := trap.Disarm()
		if pid == 0 {
			return "", missed
		}
		d.trapped.Store(pid, true)
		for _, n := range d.cluster.Nodes("") {
			if n.PID() == pid && signal == syscall.SIGSTOP {
				err = n.Pause()
				cluster.Sleep(ctx, hold)
				return fmt.Sprintf("%s reached it", n.Name), errors.Join(err, n.Resume())
			}
		}
		return fmt.Sprintf("process %d reached it", pid), nil
	}}
}
