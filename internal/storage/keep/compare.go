package keep

// This file finds out whether this machine's clock is wrong, for the time that jobs go by (see ledger/now.go).
// Unlike expiry, a job cannot wait until most sites answer, so it makes do with the clocks that can be read.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

const (
	sureTimeMethod, siteClocksMethod = "keep.SureTime", "keep.SiteClocks"
	// compareTimeout is what a site that has just gone dark can add to a submission.
	compareTimeout = 2 * time.Second
	// meetingTime is how long a node that has started may take to hear of the other sites.
	meetingTime = 10 * time.Second
	// mostAhead leaves out a clock that is wrong by more than docs/install.md allows, so that it cannot make every job wait.
	mostAhead = 24 * time.Hour
)

var errJustStarted = errors.New("this node has just started, and has yet to compare its clock with other sites'; try again")

// CompareClock goes by most sites. Where those do not agree, as when there are two, their other nodes have a say as well.
func (k *Keeper) CompareClock(ctx context.Context) (core.ClockComparison, error) {
	reading, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	last, _ := k.Ledger.Local().Clock(reading) // a node that reaches no voter does without
	sites := sitesWithClocks(k.Mesh, last)
	first := timekeepers(k.Mesh, sites)
	offsets := k.offsetsOf(ctx, first, clockMethod)
	if behind, found := agreed(offsets, len(first)); found {
		return core.ClockComparison{Agreed: true, Sure: len(first) > 1, OneSite: len(sites) == 1, Behind: behind}, nil // one clock proves nothing
	}
	// A lead that has once heard from most sites has kept their time since.
	kept := k.offsetsOf(ctx, first, sureTimeMethod)
	if behind, found := agreed(kept, len(kept)); found {
		return core.ClockComparison{Agreed: true, Behind: behind}, nil
	} else if len(offsets) <= len(first)/2 && len(sites) > 1 && time.Since(k.began) < meetingTime {
		return core.ClockComparison{}, errJustStarted
	}
	offsets = append(offsets, k.offsetsBeside(ctx, first)...)
	// The ledger's time has been reached, unless it came from a clock that was ahead. So it only keeps a lone clock from agreeing with itself.
	if behind := last.At.Sub(k.clock()); behind > core.ClockTolerance {
		offsets = append(offsets, behind)
	}
	if behind, found := agreed(offsets, len(offsets)); found {
		return core.ClockComparison{Agreed: true, Behind: behind}, nil
	}
	offsets = slices.DeleteFunc(offsets, func(offset time.Duration) bool { return offset > mostAhead })
	return core.ClockComparison{Behind: slices.Max(append(offsets, 0))}, ctx.Err()
}

// KeepTime has a lead compare its clock while it can, so that it can tell others the time once a site is dark.
func (k *Keeper) KeepTime(ctx context.Context) {
	for {
		wait := time.Minute
		changed := k.Mesh.Changed()
		if len(timekeepers(k.Mesh, k.Mesh.Sites())) > 1 && (k.Ledger.CheckClock(ctx) != nil || !k.Ledger.IsSureOfTime()) {
			wait = compareTimeout
		}
		select {
		case <-changed: // a site may have joined
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

func (k *Keeper) sureTime(context.Context, *struct{}) (*time.Time, error) {
	if !k.Ledger.IsSureOfTime() {
		return nil, errors.New("this node has not compared its clock with most sites'")
	}
	return new(k.Ledger.Now()), nil
}

// offsetsBeside reads the clocks of the nodes beside some, at this site and at theirs. A site
// that counted only its own would outvote the other's lead, however many clocks that has on its side.
func (k *Keeper) offsetsBeside(ctx context.Context, counted []piece.Node) (offsets []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	bySite := make([][]time.Duration, len(counted))
	var asking sync.WaitGroup
	for i, lead := range counted {
		if lead == "" || lead.Site() == k.site || !k.Mesh.Reachable(lead.Site()) {
			continue
		}
		asking.Go(func() {
			if times, err := mesh.Call[struct{}, []time.Time](ctx, k.Mesh, lead, siteClocksMethod, &struct{}{}); err == nil {
				for _, read := range *times {
					bySite[i] = append(bySite[i], read.Sub(k.clock()))
				}
			}
		})
	}
	offsets = k.neighbourOffsets(ctx, counted)
	asking.Wait()
	return append(offsets, slices.Concat(bySite...)...)
}

// neighbourOffsets reads a few of this site's clocks that have not been counted. It hears each out, since a minority here may side with another site.
func (k *Keeper) neighbourOffsets(ctx context.Context, counted []piece.Node) []time.Duration {
	nodes := slices.DeleteFunc(k.Mesh.Live(), func(node piece.Node) bool { return slices.Contains(counted, node) })
	byNode := make([][]time.Duration, min(len(nodes), nodesAsked))
	var asking sync.WaitGroup
	for i := range byNode {
		asking.Go(func() { byNode[i] = k.offsetsOf(ctx, nodes[i:i+1], clockMethod) })
	}
	asking.Wait()
	return slices.Concat(byNode...)
}

// siteClocks gives another site the times of the nodes beside this one. A paused one must not make the answer too late.
func (k *Keeper) siteClocks(ctx context.Context, _ *struct{}) (*[]time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout/2)
	defer cancel()
	var times []time.Time
	for _, offset := range k.neighbourOffsets(ctx, []piece.Node{k.Mesh.Self()}) {
		times = append(times, k.clock().Add(offset))
	}
	return &times, nil
}

// offsetsOf says by how much the clocks of some nodes are ahead of this one's. It waits for no more once most of them agree.
func (k *Keeper) offsetsOf(ctx context.Context, nodes []piece.Node, method string) (offsets []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	answers := make(chan *time.Time, len(nodes))
	for _, node := range nodes {
		go func() {
			var read *time.Time
			if node != "" && k.Mesh.Reachable(node.Site()) {
				read, _ = mesh.Call[struct{}, time.Time](ctx, k.Mesh, node, method, &struct{}{})
			}
			answers <- read
		}()
	}
	for range nodes {
		if read := <-answers; read != nil {
			offsets = append(offsets, read.Sub(k.clock()))
		}
		if _, found := agreed(offsets, len(nodes)); found {
			break
		}
	}
	return offsets
}

// agreed finds an offset that more than half of so many clocks have.
func agreed(offsets []time.Duration, of int) (time.Duration, bool) {
	sorted, most := slices.Sorted(slices.Values(offsets)), of/2+1
	for i := 0; i+most <= len(sorted); i++ {
		if sorted[i+most-1]-sorted[i] <= core.ClockTolerance {
			return sorted[i+most/2], true
		}
	}
	return 0, false
}
