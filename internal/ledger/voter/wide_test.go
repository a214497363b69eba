package voter

import (
	"context"
	crand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

// wide is seven voters, 200 ms apart.
type wide struct {
	b       *testing.B
	network *network.Network
	voters  []*Voter
	// wipe stops a voter, and starts it again with an empty folder.
	wipe map[*Voter]func() *Voter
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startWide(b *testing.B, mbps float64) wide {
	var sites []scenario.Site
	var nodes []piece.Node
	for _, name := range "abcdefg" {
		sites, nodes = append(sites, scenario.Site{Name: piece.Site(name), Nodes: 1}), append(nodes, piece.Node(name)+"/0")
	}
	n, err := network.Start(sites, scenario.FullMesh(sites, mbps, 200))
	if errors.Is(err, network.ErrNotPermitted) {
		b.Skip(err)
	}
	w := wide{b: b, network: must(n, err), wipe: map[*Voter]func() *Voter{}}
	b.Cleanup(n.Close)
	var peers []mesh.Member
	for _, node := range nodes {
		addr := n.Addr(node.Site()).String() + ":7000"
		peers = append(peers, mesh.Member{Node: node, Addr: addr, WideAddr: addr})
	}
	authority, log := must(pki.NewAuthority()), slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	for _, self := range peers {
		config := mesh.Config{Identity: must(authority.Issue(self.Node)), Self: self, Peers: peers, Log: log}
		must(0, n.Within(self.Node.Site(), func() (err error) {
			config.Listener, err = net.Listen("tcp", self.Addr)
			return err
		}))
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			return n.Dialer(self.Node.Site())(ctx, "tcp", addr)
		}
		m, dir := must(mesh.Start(config)), b.TempDir()
		must(0, Found(dir, nodes))
		v := must(Start(m, Config{Dir: dir, Log: log}))
		b.Cleanup(func() { v.Close(); m.Close() })
		w.voters = append(w.voters, v)
		w.wipe[v] = func() *Voter {
			v.Close()
			m.Close()
			must(0, n.Within(self.Node.Site(), func() (err error) {
				config.Listener, err = net.Listen("tcp", self.Addr)
				return err
			}))
			m = must(mesh.Start(config))
			v = must(Start(m, Config{Dir: b.TempDir(), Log: log}))
			return v
		}
	}
	return w
}

// someSQL has the words of a real query, in an order of its own.
func someSQL() string {
	words := strings.Fields("SELECT origin, destination, date_trunc('day', shipped) AS day, count(*) AS parcels, sum(weight_kg) AS weight, " +
		"avg(price) FILTER (WHERE status <> 'lost') AS price FROM shipments WHERE shipped >= DATE '2027-01-01' GROUP BY ALL")
	rand.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
	return strings.Join(words, " ")
}

// job submits and publishes, and returns how long each took.
func (w wide) job(v *Voter) (submit, publish time.Duration) {
	ctx, request := w.b.Context(), fmt.Sprint(rand.Int64())
	spec := ledger.Spec{RequestID: request, User: "ada", Name: request, Now: time.Now(), Tables: []string{"shipments"},
		SQL: someSQL()}
	began := time.Now()
	j := must(v.Ledger().Submit(ctx, spec, v.mesh.Self().Site(), nil, true))
	submit = time.Since(began)
	part := piece.Part{Cover: piece.Whole(7), Sites: []piece.Site{"a", "b"}}
	part.Hash = sha256.Sum256([]byte(request))
	must(v.Ledger().Publish(ctx, j.Attempt, j.Epoch, piece.Manifest{Shares: 7, Parts: []piece.Part{part}}, nil))
	return submit, time.Since(began) - submit
}

// busiest runs a step, and returns its time and the most bytes that a link carried.
func (w wide) busiest(step func()) (seconds, bytes float64) {
	before, began := must(w.network.Bytes()), time.Now()
	step()
	for link, n := range must(w.network.Bytes()) {
		bytes = max(bytes, float64(n-before[link]))
	}
	return time.Since(began).Seconds(), bytes
}

func (w wide) burst(jobs int, from []*Voter) {
	var all sync.WaitGroup
	for i := range jobs {
		all.Go(func() { w.job(from[i%len(from)]) })
	}
	all.Wait()
}

func (w wide) leaderAndFollower(among []*Voter) (leader, follower *Voter) {
	for _, v := range among {
		_, t := v.known()
		t.set(func() {
			if t.leader {
				leader = v
			} else {
				follower = v
			}
		})
	}
	return leader, follower
}

// Run with -bench WideArea -benchtime 1x. It needs root, for the network.
func BenchmarkWideArea(b *testing.B) {
	w := startWide(b, 1)
	ready, _ := w.busiest(func() { w.burst(len(w.voters), w.voters) })
	b.ReportMetric(ready, "start-s")
	time.Sleep(5 * time.Second)
	idle, bytes := w.busiest(func() { time.Sleep(10 * time.Second) })
	b.ReportMetric(bytes*8/1000/idle, "idle-kbit/s")

	leader, follower := w.leaderAndFollower(w.voters)
	submit, publish := w.job(follower)
	b.ReportMetric(submit.Seconds(), "submit-s")
	b.ReportMetric(publish.Seconds(), "publish-s")
	seconds, bytes := w.busiest(func() { w.burst(2000, []*Voter{follower}) })
	b.ReportMetric(seconds, "2000-jobs-s")
	b.ReportMetric(bytes/2000, "B/job")

	var outages []float64
	for range 3 {
		site := leader.mesh.Self().Site()
		must(0, w.network.Cut(site))
		seconds, _ := w.busiest(func() { w.job(follower) })
		outages = append(outages, seconds)
		must(0, w.network.Mend(site))
		back, _ := w.busiest(func() { w.job(leader) })
		b.Logf("leader's site dark: next job after %.1f s; its own first job %.1f s after its return", seconds, back)
		time.Sleep(3 * time.Second)
		leader, follower = w.leaderAndFollower(w.voters)
	}
	b.ReportMetric(slices.Max(outages), "leader-dark-s")
}

// BenchmarkWipedVoter times a new member's copy of a ledger at its limit of 5 MB for each of ninety
// nights. The records are random bytes, which is the worst case: true ones shrink on the link.
// Run with -bench WipedVoter -benchtime 1x. It needs root.
func BenchmarkWipedVoter(b *testing.B) {
	const size, records = 450e6, 15_000 // more than the log keeps
	w := startWide(b, 2000)
	w.burst(len(w.voters), w.voters)
	leader, follower := w.leaderAndFollower(w.voters)
	var filling errgroup.Group
	filling.SetLimit(200)
	for i := range records {
		filling.Go(func() error {
			value := make([]byte, size/records)
			crand.Read(value)
			return core.NewCollection[[]byte](&leader.Ledger().Core, "filler").Put(b.Context(), fmt.Sprint(i), value)
		})
	}
	must(0, filling.Wait())
	for _, mbps := range []float64{1000, 40} {
		site := follower.mesh.Self().Site()
		for _, v := range w.voters {
			if other := v.mesh.Self().Site(); other != site {
				must(0, w.network.SetRate(network.Link{From: other, To: site}, mbps))
			}
		}
		memberList, _ := leader.known()
		seconds, _ := w.busiest(func() {
			w.wipe[follower]()
			for !slices.ContainsFunc(leader.Standings(b.Context()), func(s Standing) bool { return !memberList.has(s.Seat) && !s.Learner && s.Phase == Serving }) {
				time.Sleep(time.Second)
			}
		})
		b.ReportMetric(seconds, fmt.Sprintf("s-at-%.0fMbps", mbps))
	}
}
