package web_test

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/survey"
	"braid/internal/serve/web"
)

// A smallNight is made up, and stands in for both the surveyor and the service. It has
// four sites and one job of each kind, at 3 a.m. Lagos is late with the table scans.
type smallNight struct {
	hardNight
	cutOff atomic.Bool
}

// minute is so many after 3 a.m.
func minute(n float64) time.Time {
	return time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC).Add(time.Duration(n * float64(time.Minute)))
}

func stamp(n float64) *timestamppb.Timestamp { return timestamppb.New(minute(n)) }

const lagosIsLate = "site lagos has not loaded day=2027-01-04 of table scans"

func (n *smallNight) Look(context.Context) survey.Picture {
	p := survey.Picture{Node: "hamburg/1", Now: minute(0)}
	for i, name := range sites[:4] {
		nodes, dark := []int{2, 3, 1, 1}[i], n.cutOff.Load() && name != "hamburg"
		if p.Sites = append(p.Sites, survey.Site{Name: name, Nodes: nodes, Dark: dark}); !dark {
			p.Sites[i].Census = survey.Census{Up: nodes, Slots: 8 * nodes, Busy: 5}
		}
		p.Seats = append(p.Seats, survey.Seat{Node: piece.Node(name + "/0"), Votes: i < 3, Serving: !dark, Phase: "not answering"})
		for _, to := range sites[:i] {
			p.Links = append(p.Links, survey.Link{From: name, To: to, Rate: 25e6 / int64(i), Flow: 8e6, Backlog: 4e9, Down: n.cutOff.Load()})
		}
	}
	badCast := "stage 1: Conversion Error: Could not convert string '" + strings.Repeat("x", 400) + "' to INT32\nmend it, and run `braid retry bad`"
	p.Jobs = []survey.Job{
		{ID: "old", Name: "route-rollup", State: ledger.Finished, Submitted: minute(-50), Ended: minute(-44), Dropped: true},
		{ID: "stock", Name: "inventory-count", State: ledger.Finished, Submitted: minute(-45), Ended: minute(-31)},
		{ID: "bad", Name: "postcodes", State: ledger.Failed, Submitted: minute(-40), Ended: minute(-39), Note: badCast},
		{ID: "slow", Name: "route-rollup", State: ledger.Finished, Submitted: minute(-30), Ended: minute(-29)},
		{ID: "join", Name: "fraud-join", State: ledger.Running, Submitted: minute(-20), Expected: minute(25), Note: "it waits most for the link from mumbai to hamburg"},
		{ID: "report", Name: "fraud-report-for-the-morning-shift-by-region", State: ledger.Waiting, Submitted: minute(-19), Expected: minute(40)},
		{ID: "late", Name: "scan-totals", State: ledger.Waiting, Submitted: minute(-10), Held: true, Note: lagosIsLate},
		{ID: "reader", Name: "scan-report", State: ledger.Waiting, Submitted: minute(-9), Held: true, Note: lagosIsLate},
	}
	for i := range p.Jobs {
		p.Jobs[i].User, p.Jobs[i].Driver = "ana", "hamburg"
	}
	p.Forecast = survey.Forecast{End: minute(40), Chain: []tabledb.JobID{"join", "report"}, Site: "mumbai", To: "hamburg", Held: []tabledb.JobID{"late", "reader"}, Jobs: 2}
	return p
}

func (n *smallNight) Run(ctx context.Context, id tabledb.JobID) (survey.Run, error) {
	if id == "join" {
		return n.hardNight.Run(ctx, id)
	}
	return survey.Run{SQL: "FROM scans", Sites: sites[:4], Rows: 759_965, Bytes: 8e6}, nil
}

func (n *smallNight) dial(context.Context) (web.Service, error) { return n, nil }

func (*smallNight) Close() {}

func (*smallNight) Status(_ context.Context, id string) (*api.JobStatus, error) {
	s := &api.JobStatus{Job: &api.Job{Id: id}}
	switch id {
	case "old":
		s.Job.Reason = "dropped: by ana"
	case "bad":
		s.StageTimes = []*api.StageTimes{{Title: "group by code", Began: stamp(-40)}}
	case "late":
		s.Remedy = "the job starts once that is loaded; if site lagos has nothing to load, run `braid seal scans day=2027-01-04` there"
	case "slow":
		s.Cpu = durationpb.New(12 * time.Second)
		s.StageTimes = []*api.StageTimes{{Title: "group by route", Began: stamp(-30), Mapped: stamp(-29.2), Ended: stamp(-29)}}
		s.Links = []*api.LinkTraffic{{From: "chicago", To: "hamburg", Bytes: 2e6}, {From: "lagos", To: "hamburg", Bytes: 5e6}}
		s.Waits = []*api.Wait{
			{Cause: "dark", Began: stamp(-30), Ended: stamp(-29.25), Length: durationpb.New(45 * time.Second), Text: "site lagos, which was out of reach"},
			{Cause: "link", Began: stamp(-29.2), Ended: stamp(-29.1), Length: durationpb.New(6 * time.Second), Text: "the link from lagos to hamburg"},
		}
	}
	return s, nil
}

func (*smallNight) Jobs(_ context.Context, req *api.JobsRequest) (jobs []*api.Job, _ error) {
	if req.StaleOnly {
		jobs = []*api.Job{{Id: "stock", Name: "inventory-count", Ended: stamp(-31), StaleInput: "payments"}}
	}
	return jobs, nil
}

func (*smallNight) TablesWithLateSites(context.Context) ([]*api.Table, error) {
	tables := []*api.Table{{Name: "payments"}, {Name: "scans"}}
	for _, table := range tables {
		for _, site := range sites[:4] {
			table.Sites = append(table.Sites, &api.TableSite{Site: string(site), Rows: 1e6, NewestPartition: "day=2027-01-04", LastLoad: stamp(-12)})
		}
	}
	tables[1].Sites[2] = &api.TableSite{Site: "lagos", NewestPartition: "day=2027-01-03", LastLoad: stamp(-1500), Late: lagosIsLate}
	return tables, nil
}

func (*smallNight) Catalog(context.Context, *api.CatalogRequest) (*api.CatalogResponse, error) {
	return &api.CatalogResponse{Relations: []*api.Relation{
		{Schema: "mart", Kind: api.Relation_SCHEMA}, {Schema: "public", Name: "recent", Kind: api.Relation_VIEW},
		{Schema: "mart", Name: "routes", Kind: api.Relation_CREATED, Owner: "ana", Rows: 12_000, Bytes: 3e6, Partial: true},
	}}, nil
}
