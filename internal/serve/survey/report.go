package survey

import (
	"cmp"
	"context"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/run/site"
)

const (
	reportMethod = "survey.Report"
	// gatewayLimit keeps one stalled gateway from making its site look dark.
	gatewayLimit = time.Second
)

// A report is a lead's answer to a look. It may cross a link every other second.
type report struct {
	_      struct{} `cbor:",toarray"`
	Census Census
	Links  map[piece.Site]linkReport
	Jobs   map[tabledb.JobID]brief
	Unsent []unsent // of those jobs together
	// Queue is how long the site's slots need for the tasks that it knows of.
	Queue time.Duration
}

// A Census sums up a site's nodes.
type Census struct {
	_      struct{}     `cbor:",toarray"`
	Lead   piece.Node   `json:"lead"`
	Up     int          `json:"up"`
	Slots  int          `json:"slots"`
	Busy   int          `json:"busy"`
	Absent []piece.Node `json:"absent"`
	Full   []piece.Node `json:"full"` // whose disks refused a write just now
	// Short counts the files that are on too few of the nodes, besides running jobs'.
	Short int `json:"short"`
}

type linkReport struct {
	_                  struct{} `cbor:",toarray"`
	Rate, Flow, Queued int64
	RTT                time.Duration
	Down               bool
}

type brief struct {
	_       struct{} `cbor:",toarray"`
	Left    time.Duration
	Percent int
	Held    bool
	Stalled bool
	Blocked bool
	ForDisk bool
	Note    string
	// These are as in driver.Brief. Routed is the sum of its Unsent.
	Runs             bool
	After            tabledb.JobID
	Routed, Unrouted int64
}

type unsent struct {
	_     struct{} `cbor:",toarray"`
	Link  [2]piece.Site
	Bytes int64
}

func censusOf(view site.View) Census {
	c := Census{Lead: view.Lead, Up: len(view.Nodes), Absent: view.Absent, Short: view.Short}
	for _, n := range view.Nodes {
		if c.Slots, c.Busy = c.Slots+n.Slots, c.Busy+n.Busy; n.Full {
			c.Full = append(c.Full, n.Node)
		}
	}
	return c
}

func (s *Surveyor) report(ctx context.Context, _ *struct{}) (*report, error) {
	here := s.Mesh.Self().Site()
	view, err := site.Overview(ctx, s.Mesh, here)
	if err != nil {
		return nil, err
	}
	r := &report{Census: censusOf(view), Links: map[piece.Site]linkReport{}, Jobs: map[tabledb.JobID]brief{}, Queue: view.Queue}
	ctx, cancel := context.WithTimeout(ctx, gatewayLimit)
	defer cancel()
	gateways := askEach(s.Mesh.Gateways(here), func(n piece.Node) (Vitals, error) { return s.vitalsOf(ctx, n) })
	for to, known := range view.Links {
		link := linkReport{Rate: known.Rate, RTT: known.RTT, Down: known.Down}
		for _, g := range gateways {
			link.Flow, link.Queued = link.Flow+int64(g.Links[to].Flow), link.Queued+g.Links[to].Queued
		}
		r.Links[to] = link
	}
	planned := map[[2]piece.Site]int64{}
	for id, b := range s.Docket() {
		if id.IsSlice() {
			continue
		}
		if b.Pace == "" && b.Done > 0.9 {
			b.Pace = "it waits for its output to be confirmed and published"
		}
		told := brief{Left: b.Left, Percent: int(100 * b.Done), Held: b.Waiting != "", Stalled: b.Stalled, Blocked: b.Blocked, ForDisk: b.ForDisk, Note: cmp.Or(b.Waiting, b.Pace)}
		for link, size := range b.Unsent {
			planned[link], told.Routed = planned[link]+size, told.Routed+size
		}
		told.Runs, told.After, told.Unrouted = b.Runs, b.After, b.Unrouted
		r.Jobs[id] = told
	}
	for link, size := range planned {
		r.Unsent = append(r.Unsent, unsent{Link: link, Bytes: size})
	}
	return r, nil
}

func askLead[T any](s *Surveyor, site piece.Site, method string) func(context.Context, T) (T, error) {
	return func(ctx context.Context, _ T) (T, error) {
		return mesh.CallLead[struct{}, T](ctx, s.Mesh, site, method, struct{}{})
	}
}
