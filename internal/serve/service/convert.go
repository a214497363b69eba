package service

import (
	"cmp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func each[From, To any](from []From, convert func(From) To) []To {
	to := make([]To, len(from))
	for i, v := range from {
		to[i] = convert(v)
	}
	return to
}

func text[T ~string](name T) string { return string(name) }

// legible makes text from a row or a key fit for a protobuf string.
func legible(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }

func timeOf(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

func jobOf(j ledger.Job) *api.Job {
	j = j.Reported()
	var table string
	if key, ok := j.TableKey(); ok {
		table = key.String()
	}
	if j.Writes != nil {
		j.Output.Rows = j.Output.Changed
	}
	deferral := cmp.Or(j.Deferral, new(ledger.Deferral))
	if j.IsUnbound() && len(deferral.Writes) > 0 {
		table = legible(deferral.Writes[0])
	}
	if j.OutlivesItsFiles() { // so that a repeat of its request is no failure
		j.Output.Dropped = ""
	}
	return &api.Job{
		Label: deferral.Label, Statement: j.Statement, Table: table, BuildsOn: string(j.BuildsOn()),
		Id: string(j.ID), Name: j.Name, Sql: j.SQL, User: j.User, RequestId: j.RequestID,
		State:  api.State(api.State_value[strings.ToUpper(string(j.State))]),
		Reason: legible(j.Reason + j.Output.Dropped), Priority: int32(j.Priority), Placement: j.Placement,
		Driver: string(j.Driver), Attempt: string(j.Attempt), IsProgram: j.Program != core.Blob{}, Rows: j.Output.Rows, Bytes: j.Output.Bytes,
		LinkBytes: j.Traffic.Total(), EgressCost: j.Traffic.Cost, ProbeBytes: j.Traffic.Filler, ProbeCost: j.Traffic.FillerCost,
		Submitted: timeOf(j.Now), Deadline: timeOf(j.Deadline), Ended: timeOf(j.Ended),
		TimeZone: j.TimeZone, AllowPartial: j.AllowPartial, Partial: each(j.Partial, shortfallOf), Warnings: each(j.Warnings, legible),
	}
}

func shortfallOf(s tabledb.Shortfall) *api.Shortfall {
	return &api.Shortfall{Table: s.Table, Site: string(s.Site), Why: legible(s.Why)}
}

func statusOf(j ledger.Job, status job.Status, withGroups bool, now time.Time) *api.JobStatus {
	out := &api.JobStatus{Job: jobOf(j)}
	addTraffic(out, j.Traffic.Plus(status.Traffic))
	addHistory(out, j.Now, j.Histories.With(status.History).Joined())
	if j.Unsettled {
		out.Waiting = j.Reported().Reason
	} else if !j.State.Ended() {
		out.Waiting, out.Left = legible(status.Waiting), durationpb.New(status.Left)
		out.Pace, out.Remedy = legible(status.Pace), legible(status.Remedy)
		if late := j.Late(now, status.Left); late > 0 {
			out.Late = durationpb.New(late)
		}
	}
	for _, stage := range status.Stages {
		s := &api.StageStatus{Id: stage.ID.String(), Title: legible(stage.Title), Sites: each(stage.Sites, siteProgressOf), GroupCount: int32(stage.Total), GroupsDone: int32(stage.Done)}
		s.Residency = legible(stage.Residency)
		if s.Reuse = each(stage.Reuse, reuseOf); withGroups {
			s.Groups = each(stage.Groups, func(g job.GroupStatus) *api.Group { return groupOf(g, stage.Sites) })
			s.Market = marketOf(stage.Market)
		}
		out.Stages = append(out.Stages, s)
	}
	return out
}

func reuseOf(r job.Reuse) *api.Reuse {
	return &api.Reuse{Table: legible(r.Table), Slices: int32(r.Slices), InputBytes: r.Input, ReusedBytes: r.Covered, WhyNot: legible(r.WhyNot), CopyKey: legible(r.CopyKey)}
}

func siteProgressOf(p job.SiteProgress) *api.SiteProgress {
	return &api.SiteProgress{Site: string(p.Site), Batches: int32(p.Batches), BatchesMapped: int32(p.Mapped),
		BytesHeld: p.Held, GroupsPlaced: int32(p.Placed), GroupsReduced: int32(p.Reduced)}
}

func groupOf(g job.GroupStatus, sites []job.SiteProgress) *api.Group {
	group := &api.Group{FromKey: g.Range.From, BeforeKey: g.Range.Before, BytesHeld: g.Held,
		Reducer: string(g.Reducer), Copy: string(g.Copy), Why: g.Why, Done: g.Done, Moves: each(g.Moves, moveOf)}
	for i, s := range sites {
		if g.Via&(1<<i) != 0 {
			group.Via = append(group.Via, string(s.Site))
		}
	}
	return group
}

func moveOf(m job.Move) *api.Move {
	return &api.Move{After: durationpb.New(m.After), From: string(m.From), To: string(m.To), Why: m.Why}
}

func marketOf(m *job.Market) *api.Market {
	if m == nil {
		return nil
	}
	narrow := func(n int) int32 { return int32(n) }
	market := &api.Market{
		Seats:  each(m.Seats, func(seats []int) *api.Seats { return &api.Seats{BySite: each(seats, narrow)} }),
		Prices: each(m.Prices, func(prices []float64) *api.Prices { return &api.Prices{ByReceiver: prices} }),
	}
	for i, bid := range m.Bids {
		market.Bids = append(market.Bids, &api.Bid{Kind: int32(bid.Kind), Wishes: each(bid.Wishes, narrow), Claims: bid.Claims, Reducer: int32(m.Reducers[i])})
	}
	return market
}

func columnOf(c piece.Column) *api.Column { return &api.Column{Name: c.Name, Type: c.Type} }

func partOf(p piece.Part) *api.Part {
	return &api.Part{File: &api.File{Hash: p.Hash[:], Size: p.Size}, Rows: p.Rows, Sites: each(p.Sites, text)}
}

// sourceOf says which of the offered sources is meant.
func sourceOf(s tabledb.Source) *api.Source {
	return &api.Source{Id: s.ID[:], Partition: s.Partition}
}
