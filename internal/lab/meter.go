package lab

import (
	"context"
	"errors"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/network"
)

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
	m = &meter{cluster: c, links: []LinkReport{}, usedBefore: c.Usage(), ended: make(chan error, 1)}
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
func (m *meter) usage(r *Report) {
	used := m.cluster.Usage()
	var all time.Duration
	for _, n := range m.cluster.Nodes("") {
		cpu := max(0, used[n.Name].CPU-m.usedBefore[n.Name].CPU)
		all += cpu
		r.Nodes = append(r.Nodes, NodeReport{Name: n.Name, CPUS: seconds(cpu), PSSAtStart: m.usedBefore[n.Name].PSS})
	}
	r.CPUS = seconds(all)
}
