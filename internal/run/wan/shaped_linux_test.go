package wan

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/network"
	"braid/internal/lab/scenario"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// These benchmarks run carriers over shaped links, and need root:
//
//	go test ./internal/run/wan -run - -bench Link -benchtime 1x

var trace = flag.Bool("trace", false, "print a shaped link's state five times a second")

type shape struct{ mbps, rttMs float64 }

func (s shape) String() string { return fmt.Sprintf("%gMbps-%gms", s.mbps, s.rttMs) }

const bytesPerMbit = 125_000

// A bench is sites a and b, with one node each.
type bench struct {
	*testing.B
	shape
	net  *network.Network
	a, b *end
}

func eachShape(b *testing.B, shapes []shape, run func(*bench)) {
	for _, s := range shapes {
		b.Run(s.String(), func(b *testing.B) {
			run(newBench(b, s))
			b.ReportMetric(0, "ns/op")
		})
	}
}

func newBench(b *testing.B, s shape) *bench {
	sites := []scenario.Site{{Name: "a", Nodes: 1}, {Name: "b", Nodes: 1}}
	n, ends := startEnds(b, sites, scenario.FullMesh(sites, s.mbps, s.rttMs))
	time.Sleep(time.Duration(3*s.rttMs) * time.Millisecond)
	return &bench{B: b, shape: s, net: n, a: ends[0], b: ends[1]}
}

// startEnds runs one node at each site, and opens every link.
func startEnds(b *testing.B, sites []scenario.Site, links []scenario.Link) (*network.Network, []*end) {
	slog.SetLogLoggerLevel(slog.LevelError)
	n, err := network.Start(sites, links)
	if errors.Is(err, network.ErrNotPermitted) {
		b.Skip(err)
	}
	must(b, err)
	b.Cleanup(n.Close)
	authority, err := pki.NewAuthority()
	must(b, err)
	var members []mesh.Member
	for _, site := range sites {
		addr := n.Addr(site.Name).String() + ":7400"
		members = append(members, mesh.Member{Node: site.Node(0), Addr: addr, WideAddr: addr})
	}
	var ends []*end
	for _, self := range members {
		site := self.Node.Site()
		config := mesh.Config{Self: self, Peers: members, Log: slog.New(slog.DiscardHandler)}
		config.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) { return n.Dialer(site)(ctx, "tcp", addr) }
		config.Identity, err = authority.Issue(self.Node)
		must(b, err)
		must(b, n.Within(site, func() (err error) { config.Listener, err = net.Listen("tcp", self.Addr); return err }))
		m, err := mesh.Start(config)
		must(b, err)
		b.Cleanup(func() { m.Close() })
		ends = append(ends, newEnd(b, m))
	}
	for from, to := range pairs(ends) {
		from.Share(to.site(), 0, 1)
	}
	for from, to := range pairs(ends) {
		meshtest.Eventually(b, "the link is open", func() bool { return from.Stats()[to.site()].RTT > 0 })
	}
	time.Sleep(time.Second)
	return n, ends
}

func (e *end) site() piece.Site { return e.mesh.Self().Site() }

func pairs(ends []*end) iter.Seq2[*end, *end] {
	return func(yield func(from, to *end) bool) {
		for _, from := range ends {
			for _, to := range ends {
				if from != to && !yield(from, to) {
					return
				}
			}
		}
	}
}

// flood keeps about three seconds' worth of parcels queued, until the benchmark ends.
func (b *bench) flood(from, to *end) {
	var wg sync.WaitGroup
	b.Cleanup(wg.Wait)
	var seq atomic.Int64
	for range 60 {
		wg.Go(func() {
			for b.Context().Err() == nil {
				n := seq.Add(1)
				p := from.parcelFor(piece.Owner(fmt.Sprint(from.site(), to.site(), n)), max(50_000, int(b.mbps*bytesPerMbit/20)))
				p.To, p.Seq = to.site(), n
				if errors.Is(from.Send(b.Context(), p), ErrDown) {
					time.Sleep(50 * time.Millisecond)
				}
				_, _ = from.store.Release(p.Owner, nil), to.store.Release(p.Owner, nil)
			}
		})
	}
}

// circulate floods a link with the same parcels again and again, since making new ones costs as much as carrying them.
func (b *bench) circulate(from, to *end) {
	var wg sync.WaitGroup
	b.Cleanup(wg.Wait)
	var seq atomic.Int64
	var parcels []Parcel
	for i := range 60 {
		parcels = append(parcels, from.parcelFor(piece.Owner(fmt.Sprint(from.site(), "-job", i)), int(b.mbps*bytesPerMbit/20)))
	}
	for _, p := range parcels {
		wg.Go(func() {
			for b.Context().Err() == nil {
				p.To, p.Seq = to.site(), seq.Add(1)
				_, _ = from.Send(b.Context(), p), to.store.Release(p.Owner, nil)
			}
		})
	}
}

// echoes times small round trips on a connection of their own, as the ledger's are.
func (b *bench) echoes(d time.Duration) (p50, p99 float64) {
	listener := b.b.mesh.Listen("echo")
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
		}
	}()
	conn, err := b.a.mesh.DialDirect(b.Context(), "b/0", "echo")
	must(b, err)
	defer conn.Close()
	var trips []float64
	message := make([]byte, 100)
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		_, err := conn.Write(message)
		must(b, err)
		_, err = io.ReadFull(conn, message)
		must(b, err)
		trips = append(trips, time.Since(began).Seconds()*1000/b.rttMs)
	}
	slices.Sort(trips)
	return trips[len(trips)/2], trips[len(trips)*99/100]
}

// use measures, from now until it is called, a to b's shares of the link:
// that of parcels, and that of all packets.
func (b *bench) use(mbps float64) func() (goodput, wire float64) {
	read := func() (float64, float64) {
		counts, err := b.net.Bytes()
		must(b, err)
		return float64(b.a.Stats()["b"].Delivered), float64(counts[network.Link{From: "a", To: "b"}])
	}
	began := time.Now()
	good0, wire0 := read()
	return func() (float64, float64) {
		good, wire := read()
		room := mbps * bytesPerMbit * time.Since(began).Seconds() / 100
		return (good - good0) / room, (wire - wire0) / room
	}
}

// until is the seconds that it takes for a to b's state to satisfy the condition.
func (b *bench) until(holds func(LinkStats) bool) float64 {
	began := time.Now()
	for !holds(b.a.Stats()["b"]) && time.Since(began) < 15*time.Second {
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(began).Seconds()
}

func near(mbps float64) func(LinkStats) bool {
	return func(s LinkStats) bool {
		rate := mbps * bytesPerMbit
		return min(s.Rate, s.Flow) > 0.8*rate && s.Rate < 1.1*rate
	}
}

func (b *bench) trace() {
	l := b.a.link("b")
	show := func() {
		p := l.pacer
		fmt.Printf("%6.2fs pace %7.2f rate %7.2f flow %7.2f Mbps, queue %4d ms, flight %6d/%6d kB, waiting %6d kB, %+v\n", l.now().Seconds(), p.pace/bytesPerMbit,
			p.rate/bytesPerMbit, p.last.flow/bytesPerMbit, p.path.queue.Milliseconds(), p.inFlight()/1000, p.window()/1000, p.path.latest.Waiting/1000, []bool{p.last.busy, p.known, l.session != nil})
	}
	go func() {
		for *trace && l.do(show) {
			time.Sleep(200 * time.Millisecond)
		}
	}()
}

var shapes = []shape{{1, 100}, {1, 600}, {4, 30}, {4, 250}, {20, 120}, {50, 30}, {50, 250}, {50, 600}, {400, 100}, {2000, 200}}

// BenchmarkLinkFull floods both directions. Round trips are multiples of the idle one.
func BenchmarkLinkFull(b *testing.B) {
	eachShape(b, shapes, func(b *bench) {
		b.trace()
		b.flood(b.a, b.b)
		b.flood(b.b, b.a)
		b.ReportMetric(b.until(func(s LinkStats) bool { return s.Flow > 0.8*b.mbps*bytesPerMbit }), "ramp-s")
		time.Sleep(2 * time.Second)
		used := b.use(b.mbps)
		p50, p99 := b.echoes(20 * time.Second)
		goodput, wire := used()
		b.ReportMetric(goodput, "goodput%")
		b.ReportMetric(wire, "wire%")
		b.ReportMetric(p50, "trip-p50")
		b.ReportMetric(p99, "trip-p99")
	})
}

// BenchmarkLinkBusy floods one direction beside a spinning process for each core, as a gateway's tasks would be.
// Both ends run here, so this is the work of a gateway that sends on one link and receives on another.
// With both-ways it is the work of two.
func BenchmarkLinkBusy(b *testing.B) {
	cores := runtime.NumCPU()
	for _, load := range []struct {
		name     string
		spinners int
		nice     string
		hashers  int
	}{
		{"idle", 0, "", 0}, {"busy", cores, "0", 0}, {"one-core-kept", cores - 1, "0", 0}, {"nice-5", cores, "5", 0}, {"nice-10", cores, "10", 0},
		{"hashing", cores, "5", cores}, {"both-ways", cores, "5", 0},
	} {
		b.Run(load.name, func(b *testing.B) {
			eachShape(b, []shape{{1000, 186}, {1500, 186}, {2000, 186}}, func(b *bench) {
				for range load.spinners {
					spinner := exec.CommandContext(b.Context(), "nice", "-n", load.nice, "sh", "-c", "while :; do :; done")
					must(b, spinner.Start())
					b.Cleanup(func() { _ = spinner.Wait() })
				}
				for range load.hashers {
					go hashInBursts(b.Context())
				}
				b.trace()
				b.circulate(b.a, b.b)
				ways := 1.0
				if load.name == "both-ways" {
					b.circulate(b.b, b.a)
					ways = 2
				}
				time.Sleep(6 * time.Second)
				const seconds = 8
				used, before := b.use(b.mbps), processorTime()
				p50, _ := b.echoes(seconds * time.Second)
				goodput, wire := used()
				b.ReportMetric(goodput, "goodput%")
				b.ReportMetric(100*(wire/goodput-1), "overhead%")
				b.ReportMetric(p50, "trip-p50")
				b.ReportMetric((processorTime()-before).Seconds()/(ways*goodput/100*b.mbps*bytesPerMbit*seconds/1e9), "cpu-s/GB")
			})
		})
	}
}

// hashInBursts keeps Go's own scheduler busy now and then, as a node does when it takes in its tasks' files.
func hashInBursts(ctx context.Context) {
	for file := make([]byte, 64<<20); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		sha256.Sum256(file)
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLinkDrift drops a full link to a fifth, and restores it.
func BenchmarkLinkDrift(b *testing.B) {
	eachShape(b, []shape{{5, 120}, {20, 250}, {50, 30}, {50, 200}, {1000, 100}}, func(b *bench) {
		b.trace()
		b.flood(b.a, b.b)
		b.until(near(b.mbps))
		time.Sleep(2 * time.Second)
		for _, step := range []struct {
			name string
			mbps float64
		}{{"down", b.mbps / 5}, {"up", b.mbps}} {
			must(b, b.net.SetRate(network.Link{From: "a", To: "b"}, step.mbps))
			used, end := b.use(step.mbps), time.After(8*time.Second)
			b.ReportMetric(b.until(near(step.mbps)), step.name+"-s")
			<-end
			goodput, _ := used()
			b.ReportMetric(goodput, step.name+"-goodput%")
		}
	})
}

// BenchmarkLinkProbe measures a new link, again twice, at a quarter of its rate,
// and restored. Cost is in seconds of its rate.
func BenchmarkLinkProbe(b *testing.B) {
	eachShape(b, shapes, func(b *bench) {
		b.trace()
		for i, factor := range []float64{1, 1, 1, 0.25, 1} {
			rate, before := b.mbps*factor*bytesPerMbit, b.a.Stats()["b"]
			must(b, b.net.SetRate(network.Link{From: "a", To: "b"}, b.mbps*factor))
			b.a.Probe("b", 1e12)
			took := b.until(func(s LinkStats) bool { return s.Rate > 0 && s.Age < time.Second })
			time.Sleep(4 * time.Second)
			after := b.a.Stats()["b"]
			b.ReportMetric(took, fmt.Sprint(i, "-s"))
			b.ReportMetric(100*after.Rate/rate, fmt.Sprint(i, "-estimate%"))
			b.ReportMetric(float64(after.Delivered-before.Delivered)/rate, fmt.Sprint(i, "-cost"))
		}
	})
}

// BenchmarkLinkCut cuts the way back for ten seconds. It also weighs an idle link.
func BenchmarkLinkCut(b *testing.B) {
	eachShape(b, []shape{{20, 200}}, func(b *bench) {
		used := b.use(b.mbps)
		time.Sleep(5 * time.Second)
		_, wire := used()
		b.ReportMetric(wire*b.mbps*10, "idle-kbit/s")
		b.flood(b.a, b.b)
		b.until(near(b.mbps))
		back, end := network.Link{From: "b", To: "a"}, time.After(10*time.Second)
		must(b, b.net.SetRate(back, 0))
		b.ReportMetric(b.until(func(s LinkStats) bool { return s.Down }), "down-s")
		<-end
		must(b, b.net.SetRate(back, b.mbps))
		b.ReportMetric(b.until(func(s LinkStats) bool { return !s.Down }), "up-s")
	})
}

// BenchmarkLinkUplink floods one site's shared uplink, both ways, from four others.
// Shares are multiples of an even one.
func BenchmarkLinkUplink(b *testing.B) {
	const uplinkMbps, even = 40, 40 * bytesPerMbit / 4
	sites := []scenario.Site{{Name: "a", UplinkMbps: uplinkMbps}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	links := scenario.FullMesh(sites, uplinkMbps, 100)
	for i, rttMs := range []float64{30, 250, 80, 170} {
		links[i].RTTms = rttMs
	}
	_, ends := startEnds(b, sites, links)
	var flows [][2]*end
	for _, far := range ends[1:] {
		flows = append(flows, [2]*end{ends[0], far}, [2]*end{far, ends[0]})
	}
	for _, f := range flows {
		(&bench{B: b, shape: shape{mbps: uplinkMbps / 2}}).flood(f[0], f[1])
		time.Sleep(time.Second) // so that most links join a full uplink
	}
	var shares []float64
	for range 40 {
		time.Sleep(500 * time.Millisecond)
		for _, f := range flows {
			if shares = append(shares, f[0].Stats()[f[1].site()].Flow/even); *trace {
				fmt.Printf("%4.0f", 100*shares[len(shares)-1])
			}
		}
		if *trace {
			fmt.Println()
		}
	}
	slices.Sort(shares)
	var sum float64
	for _, share := range shares {
		sum += share
	}
	b.ReportMetric(100*sum/float64(len(shares)), "goodput%")
	b.ReportMetric(shares[len(shares)/20], "share-p5")
	b.ReportMetric(shares[len(shares)*19/20], "share-p95")
	b.ReportMetric(0, "ns/op")
}
