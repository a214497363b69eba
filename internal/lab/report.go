package lab

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"braid/internal/lab/cluster"
	"braid/internal/lab/network"
	"braid/internal/piece"
)

const reportFile = "report.json"

// The states that the report gives a job, besides "cancelled".
const (
	finished   = "finished"
	failed     = "failed"
	unfinished = "unfinished"
)

// A Report is report.json. Times are in seconds, and count from time 0.
type Report struct {
	StartS              float64       `json:"start_s"`
	LoadS               float64       `json:"load_s"`
	WANBytesBeforeStart int64         `json:"wan_bytes_before_start"`
	SiteKilled          piece.Site    `json:"site_killed"`
	CPUS                float64       `json:"cpu_s"`
	Jobs                []JobReport   `json:"jobs"`
	Links               []LinkReport  `json:"links"`
	Nodes               []NodeReport  `json:"nodes"`
	Faults              []FaultReport `json:"faults,omitempty"`
}

// A FaultReport is when something was broken.
type FaultReport struct {
	What string  `json:"what"`
	AtS  float64 `json:"at_s"`
}

// A JobReport is how a job ended, as its client saw it.
type JobReport struct {
	Name       string  `json:"name"`
	ID         string  `json:"id,omitempty"`
	State      string  `json:"state"`
	Reason     string  `json:"reason"`
	SubmittedS float64 `json:"submitted_s"`
	EndedS     float64 `json:"ended_s"`
}

// A LinkReport is what one link carried during the night.
type LinkReport struct {
	From  piece.Site `json:"from"`
	To    piece.Site `json:"to"`
	Bytes int64      `json:"bytes"`
	// BySecond and MbpsBySecond show when the link had room to spare.
	BySecond     []int64   `json:"bytes_by_second"`
	MbpsBySecond []float64 `json:"mbps_by_second"`
}

// A NodeReport is what one node took during the night.
type NodeReport struct {
	Name piece.Node `json:"name"`
	CPUS float64    `json:"cpu_s"`
	// PSSAtStart is the node's memory at time 0, in bytes.
	PSSAtStart int64 `json:"pss_at_start"`
	// Crashes counts the times that it died with no event to blame.
	Crashes int `json:"crashes,omitempty"`
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

func secondsSince(t time.Time) float64 { return seconds(time.Since(t)) }

func (r *Report) countCrashes(c *cluster.Cluster) {
	for i, n := range c.Nodes("") {
		r.Nodes[i].Crashes = len(n.Crashes())
	}
}

func (r *Report) write(dir string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, reportFile), append(text, '\n'), 0o644)
}

// A meter reads the links' counters once a second, from time 0.
type meter struct {
	cluster     *cluster.Cluster
	usedBefore  map[piece.Node]cluster.Usage
	first, last map[network.Link]int64
	links       []LinkReport
	end         context.CancelFunc
	ended       chan error
}

func startMeter(c *cluster.Cluster) (m *meter, err error) {
	m = &meter{cluster: c, links: []LinkReport{}, ended: make(chan error, 1)}
	if m.usedBefore, err = c.Usage(); err != nil {
		return nil, err
	}
	for _, from := range c.Sites {
		for _, to := range c.Sites {
			if from != to {
				m.links = append(m.links, LinkReport{From: from.Name, To: to.Name})
			}
		}
	}
	if m.first, err = m.counters(); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, m.end = context.WithCancel(context.Background())
	m.last = m.first
	go func() {
		var err error
		for next := time.Now(); ctx.Err() == nil; {
			next = next.Add(time.Second)
			cluster.Sleep(ctx, time.Until(next))
			err = errors.Join(err, m.read())
		}
		m.ended <- err
	}()
	return m, nil
}

func (m *meter) counters() (map[network.Link]int64, error) {
	if m.cluster.Network == nil { // a lone site
		return nil, nil
	}
	return m.cluster.Network.Bytes()
}

func (m *meter) read() error {
	now, err := m.counters()
	if err != nil {
		return err
	}
	for i := range m.links {
		report := &m.links[i]
		link := network.Link{From: report.From, To: report.To}
		report.Bytes = now[link] - m.first[link]
		report.BySecond = append(report.BySecond, now[link]-m.last[link])
		report.MbpsBySecond = append(report.MbpsBySecond, m.cluster.Network.Rate(link))
	}
	m.last = now
	return nil
}

// stop takes a last reading, and fills in the report's traffic.
func (m *meter) stop(r *Report) error {
	m.end()
	err := <-m.ended
	r.Links = m.links
	for _, bytes := range m.first {
		r.WANBytesBeforeStart += bytes
	}
	return err
}

// usage fills in the report's nodes.
func (m *meter) usage(r *Report) error {
	used, err := m.cluster.Usage()
	var all time.Duration
	for _, n := range m.cluster.Nodes("") {
		cpu := max(0, used[n.Name].CPU-m.usedBefore[n.Name].CPU)
		all += cpu
		r.Nodes = append(r.Nodes, NodeReport{Name: n.Name, CPUS: seconds(cpu), PSSAtStart: m.usedBefore[n.Name].PSS})
	}
	r.CPUS = seconds(all)
	return err
}
