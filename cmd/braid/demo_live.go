package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/freight"
	"braid/internal/lab/network"
)

// slowLink waits until a job's first groups are under way, and then takes most
// of the rate from the link that it counts on most, until the context ends.
func (d *demo) slowLink(ctx context.Context, job *api.Job) error {
	if d.Network == nil {
		return nil
	}
	for placed := false; !placed && cluster.Sleep(ctx, 200*time.Millisecond); {
		status, err := d.session.Status(ctx, job.Id)
		if err != nil {
			return err
		}
		placed = len(status.Stages) > 0 && slices.ContainsFunc(status.Stages[0].Sites, func(s *api.SiteProgress) bool { return s.GroupsPlaced > 0 })
	}
	plan, err := d.session.Explain(ctx, &api.ExplainRequest{Subject: &api.ExplainRequest_Sql{Sql: job.Sql}})
	if err != nil || len(plan.Expected) == 0 || !cluster.Sleep(ctx, 2*time.Second) {
		return err
	}
	busiest := slices.MaxFunc(plan.Expected, func(a, b *api.ExpectedTraffic) int { return cmp.Compare(a.Bytes, b.Bytes) })
	link := network.Link{From: piece.Site(busiest.From), To: piece.Site(busiest.To)}
	was := d.Network.Rate(link)
	if err := d.Network.SetRate(link, was/10); err != nil {
		return err
	}
	d.slowed = fmt.Sprintf("In mid-run, the link from %s to %s fell from %g to %g Mbps.", link.From, link.To, was, was/10)
	<-ctx.Done()
	return d.Network.SetRate(link, was)
}

// setLinks gives every link a multiple of its usual rate.
func (d *demo) setLinks(times float64) (err error) {
	for _, l := range d.Links {
		a, b := l.Between[0], l.Between[1]
		err = errors.Join(err, d.Network.SetRate(network.Link{From: a, To: b}, times*l.Mbps), d.Network.SetRate(network.Link{From: b, To: a}, times*l.Mbps))
	}
	return err
}

// during runs a disturbance for as long as a wait lasts.
func during(ctx context.Context, disturb, wait func(context.Context) error) error {
	lasting, stop := context.WithCancel(ctx)
	disturbed := make(chan error)
	go func() { disturbed <- disturb(lasting) }()
	err := wait(ctx)
	stop()
	if failure := <-disturbed; !errors.Is(failure, context.Canceled) {
		err = errors.Join(err, failure)
	}
	return err
}

// moved counts the groups that were not reduced where they were first matched.
func moved(stage *api.StageStatus) (n int) {
	for g, bid := range stage.GetMarket().GetBids() {
		if bid.Reducer >= 0 && stage.Sites[bid.Reducer].Site != stage.Groups[g].Reducer {
			n++
		}
	}
	return n
}

// await slows a link under one of the jobs.
func (d *demo) await(ctx context.Context, job *api.Job, wait func(context.Context) error) error {
	if job.Name != freight.ReceiptIndex.Name {
		return wait(ctx)
	}
	return during(ctx, func(ctx context.Context) error { return d.slowLink(ctx, job) }, wait)
}
