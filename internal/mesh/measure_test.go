package mesh_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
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

// The benchmarks here run one process a node over shaped links, and give the
// figures in journal/site-leads.md and journal/paths.md:
//
//	go test ./internal/mesh -run - -bench . -benchtime 1x
const childEnv = "BRAID_MESH_BENCHMARK_NODE"

func TestMain(m *testing.M) {
	if dir := os.Getenv(childEnv); dir != "" {
		runNode(dir)
	}
	os.Exit(m.Run())
}

func check[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// runNode prints its lead whenever that changes. A lead also keeps a stream to
// every other, as braid's do, and prints whom it has reached.
func runNode(dir string) {
	config := mesh.Config{Identity: check(pki.LoadIdentity(dir))}
	check(0, json.NewDecoder(os.Stdin).Decode(&config.Peers))
	config.Self = config.Peers[0]
	config.Listener = check(net.Listen("tcp", config.Self.Addr))
	m := check(mesh.Start(config))
	serveEcho(m)
	var last piece.Node
	stop := func() {}
	for {
		changed := m.Changed()
		if lead, _ := m.Lead(m.Self().Site()); lead != last {
			fmt.Println("lead", lead)
			last = lead
			stop()
			stop = visitLeads(m, lead == m.Self())
		}
		<-changed
	}
}

func visitLeads(m *mesh.Mesh, leading bool) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for _, site := range m.Sites() {
		go func() {
			for ; leading && site != m.Self().Site() && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				lead, _ := m.Lead(site)
				if s, err := mesh.OpenStream[string, string](ctx, m, lead, "test.echo"); err == nil {
					fmt.Println(site, time.Now().UnixNano())
					<-s.Done()
				}
			}
		}()
	}
	return stop
}

type processes struct {
	*testing.B
	net     *network.Network
	members []mesh.Member
	running map[piece.Node]*exec.Cmd

	mu      sync.Mutex
	said    map[[2]string]string // by node and first word
	changes int
}

func startProcesses(b *testing.B, mbps float64, sizes ...int) *processes {
	var sites []scenario.Site
	for i, size := range sizes {
		sites = append(sites, scenario.Site{Name: piece.Site(rune('a' + i)), Nodes: size})
	}
	n := shape(b, sites, mbps)
	p := &processes{B: b, net: n, running: map[piece.Node]*exec.Cmd{}, said: map[[2]string]string{}}
	for _, site := range sites {
		for i := range site.Nodes {
			addr := fmt.Sprint(n.Addr(site.Name), ":", 7000+i)
			p.members = append(p.members, mesh.Member{Node: piece.Node(fmt.Sprint(site.Name, "/", i)), Addr: addr, WideAddr: addr, Voter: i == 0})
		}
	}
	authority, dir := check(pki.NewAuthority()), b.TempDir()
	for _, m := range p.members {
		check(0, check(authority.Issue(m.Node)).Save(filepath.Join(dir, string(m.Node))))
	}
	p.time("start", func() {
		for _, m := range p.members {
			p.start(m, filepath.Join(dir, string(m.Node)))
		}
	}, func() bool { return p.agreed("") && p.reached("a", "b", time.Time{}) })
	return p
}

func (p *processes) start(self mesh.Member, dir string) {
	peers := []mesh.Member{self}
	for _, m := range p.members {
		if m.Node.Site() == self.Node.Site() || len(m.Node) == len("a/0") {
			peers = append(peers, m)
		}
	}
	cmd := exec.Command(check(os.Executable()))
	cmd.Env = append(os.Environ(), childEnv+"="+dir, "GOMAXPROCS=2")
	cmd.Stdin = strings.NewReader(string(check(json.Marshal(peers))))
	lines := bufio.NewScanner(check(cmd.StdoutPipe()))
	check(0, p.net.Within(self.Node.Site(), cmd.Start))
	p.running[self.Node] = cmd
	p.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	go func() {
		for lines.Scan() {
			word, rest, _ := strings.Cut(lines.Text(), " ")
			p.mu.Lock()
			p.said[[2]string{string(self.Node), word}] = rest
			p.changes++
			p.mu.Unlock()
		}
	}()
}

func (p *processes) last(node piece.Node, word string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.said[[2]string{string(node), word}]
}

func (p *processes) lead(site piece.Site) piece.Node {
	return piece.Node(p.last(piece.Node(site+"/0"), "lead"))
}

// agreed reports whether all nodes but one follow their site's lead, which is not that one.
func (p *processes) agreed(absent piece.Node) bool {
	for node := range p.running {
		lead := p.lead(node.Site())
		if node != absent && (lead == "" || lead == absent || p.last(node, "lead") != string(lead)) {
			return false
		}
	}
	return true
}

func (p *processes) reached(from, to piece.Site, since time.Time) bool {
	at, err := strconv.ParseInt(p.last(p.lead(from), string(to)), 10, 64)
	return err == nil && time.Unix(0, at).After(since)
}

func (p *processes) time(name string, fault func(), over func() bool) {
	began := time.Now()
	fault()
	meshtest.Eventually(p, name+" is over", over)
	p.ReportMetric(time.Since(began).Seconds(), name+"-s")
}

// reconnect times a fault until a and b have new streams to each other.
func (p *processes) reconnect(name string, fault func() error) {
	began := time.Now()
	p.time(name, func() { check(0, fault()) }, func() bool { return p.reached("a", "b", began) && p.reached("b", "a", began) })
	time.Sleep(3 * time.Second)
}

func (p *processes) bytesPerLink() float64 {
	links, sum := check(p.net.Bytes()), 0.0
	for _, bytes := range links {
		sum += float64(bytes)
	}
	return sum / float64(len(links))
}

func (p *processes) read(node piece.Node, file, pattern string) (sum float64) {
	for _, path := range check(filepath.Glob(fmt.Sprintf("/proc/%d/%s", p.running[node].Process.Pid, file))) {
		sum += check(strconv.ParseFloat(string(regexp.MustCompile(pattern).FindSubmatch(check(os.ReadFile(path)))[1]), 64))
	}
	return sum
}

func (p *processes) idle() {
	const period = 10 * time.Second
	time.Sleep(3 * time.Second)
	cpu := func(node piece.Node) float64 { return p.read(node, "task/*/schedstat", `^(\d+)`) }
	bytes, lead, other, changes := p.bytesPerLink(), cpu(p.lead("a")), cpu("a/0"), p.changes
	time.Sleep(period)
	p.ReportMetric(bytes/1e3, "start-kB/link")
	p.ReportMetric((p.bytesPerLink()-bytes)*8/1e3/period.Seconds(), "idle-kbit/s")
	p.ReportMetric((cpu(p.lead("a"))-lead)*100/float64(period), "lead-cpu-%")
	p.ReportMetric((cpu("a/0")-other)*100/float64(period), "node-cpu-%")
	p.ReportMetric(p.read(p.lead("a"), "smaps_rollup", `Pss: +(\d+)`)/1e3, "lead-MB")
	p.ReportMetric(p.read("a/0", "smaps_rollup", `Pss: +(\d+)`)/1e3, "node-MB")
	p.ReportMetric(float64(p.changes-changes), "idle-flaps")
}

func (p *processes) loseLeads() {
	lead := p.lead("a")
	signal := func(s syscall.Signal) func() { return func() { check(0, p.running[lead].Process.Signal(s)) } }
	p.time("pause", signal(syscall.SIGSTOP), func() bool { return p.agreed(lead) })
	time.Sleep(3 * time.Second)
	p.time("wake", signal(syscall.SIGCONT), func() bool { return p.agreed("") && p.lead("a") != lead })
	time.Sleep(3 * time.Second)
	lead = p.lead("a")
	p.time("kill", signal(syscall.SIGKILL), func() bool { return p.agreed(lead) })
	delete(p.running, lead)
}

func BenchmarkSevenSites(b *testing.B) {
	p := startProcesses(b, 1, 5, 5, 5, 5, 5, 5, 5)
	p.idle()
	ab := network.Link{From: "a", To: "b"}
	p.reconnect("cut-one-way", func() error { return p.net.SetRate(ab, 0) })
	p.reconnect("back-to-direct", func() error { return p.net.SetRate(ab, 1) })
	check(0, p.net.Cut("b"))
	time.Sleep(20 * time.Second)
	p.reconnect("after-outage", func() error { return p.net.Mend("b") })
	p.loseLeads()
}

func BenchmarkLargeSite(b *testing.B) {
	p := startProcesses(b, 1, 400, 3)
	p.idle()
	p.loseLeads()
}
