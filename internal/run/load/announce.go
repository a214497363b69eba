package load

// This file tells the site how a command is going. Its files are owed from before it looks for them, so a command
// that fails in any way, or is killed, holds the jobs that may read them without having to say anything more.
// What it says later only narrows that: to the partitions that it has found, and to nothing once it has loaded them.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"braid/api"
	"braid/client"
)

// lastWordLimit gives the site's log time to choose a new leader.
const lastWordLimit = 20 * time.Second

// A notice speaks for one command.
type notice struct {
	client  *client.Client
	table   string
	paths   []string // absolute, and sorted
	found   finder
	command *api.LoadCommand
	release context.CancelFunc
	// again says that the command has succeeded once, and runs again only to make good another's failure.
	again bool
	// telling sends what the search has found, while the command goes on.
	telling errgroup.Group
	// told has the partitions of the last notice, and narrows says that the search may free some that the arguments named.
	told    []string
	narrows bool
}

// announce makes jobs wait until end is called. It asks the site for an id, unless it is given one.
func announce(ctx context.Context, c *client.Client, spec Spec, id string) (n *notice, err error) {
	n = &notice{client: c, again: id != "", table: spec.Table, found: finder{text: spec.Text, without: spec.without}, command: &api.LoadCommand{Id: id, Loader: spec.Loader, Appends: spec.Append, Replaces: spec.Replace}}
	for _, path := range spec.Paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		n.paths = append(n.paths, path)
	}
	n.paths = slices.Compact(slices.Sorted(slices.Values(n.paths)))
	var open *client.Load
	if id == "" {
		if open, err = c.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: n.table, Command: n.command}); err == nil {
			n.command.Id = open.Load.Id
		}
	}
	if err == nil {
		open, err = n.tell(ctx, api.LoadStage_SEARCHING)
	}
	if client.IsUnavailable(err) {
		return nil, fmt.Errorf("%w\nthis failure could not be recorded, so it may hold no job and stop no seal; repeat the command when the site's nodes are in reach", err)
	} else if err != nil {
		return nil, err
	}
	ctx, n.release = context.WithCancel(ctx)
	go open.Hold(ctx)
	return n, nil
}

func (n *notice) tell(ctx context.Context, stage api.LoadStage) (*client.Load, error) {
	return n.client.AnnounceLoad(ctx, n.request(stage))
}

// tellFound does not wait for the answer, since the site takes notices in any order.
func (n *notice) tellFound(ctx context.Context) {
	named := n.told
	req := n.request(api.LoadStage_FOUND)
	n.narrows = len(named) > 1 || !slices.Equal(named, n.told)
	n.telling.Go(func() error {
		_, err := n.client.AnnounceLoad(ctx, req)
		return err
	})
}

// awaitNarrowing comes before an offer, after which the notice of the search would count for nothing. Jobs on other partitions
// would then wait for the whole load.
func (n *notice) awaitNarrowing() error {
	if !n.narrows {
		return nil
	}
	return n.telling.Wait()
}

func (n *notice) request(stage api.LoadStage) *api.AnnounceLoadRequest {
	req := &api.AnnounceLoadRequest{Table: n.table, Command: n.command, Stage: stage}
	found := findings{}
	if stage == api.LoadStage_SEARCHING {
		found.addArguments(&n.found, n.paths)
	} else {
		found.addSearch(&n.found)
	}
	if stage == api.LoadStage_LOADED {
		req.Covered = n.found.covered(n.paths)
	}
	n.told = slices.Sorted(maps.Keys(found))
	for _, name := range n.told {
		req.Found = append(req.Found, found[name])
	}
	return req
}

// end returns the command's outcome, and the site's answer if that is success. If the site cannot be told, it gives the command
// up once that is no longer renewed.
func (n *notice) end(ctx context.Context, failure error) (*api.Load, error) {
	defer n.release()
	_ = n.telling.Wait() // the last notice says all that this one did
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWordLimit)
	defer cancel()
	if failure == nil || errors.As(failure, new(noFiles)) {
		left, _ := n.sendUntilAccepted(ctx, api.LoadStage_LOADED) // the rows are in, and at worst a job asks for the command to be repeated
		return left, failure
	}
	if _, err := n.sendUntilAccepted(ctx, api.LoadStage_GAVE_UP); connect.CodeOf(err) == connect.CodeDataLoss {
		failure = fmt.Errorf("%w\n%v", failure, err) // the exit code is the failure's
	} else if err != nil {
		failure = fmt.Errorf("%w\nthe site could not be told, so it counts this load as open until it is forgone, or the policy's idle-load has passed", failure)
	}
	return nil, fmt.Errorf("%w\nif table %s lacks any of these files, jobs that may read them wait until this command has loaded them, or until `braid forgo %[2]s` is run here;\n"+
		"but none waits for a partition that this site has sealed, or for a site that is removed or that the table's --sites leave out", failure, n.table)
}

// sendUntilAccepted outlasts the client's patience, which may have just run out on a node that is restarting.
func (n *notice) sendUntilAccepted(ctx context.Context, stage api.LoadStage) (*api.Load, error) {
	for {
		answer, err := n.tell(ctx, stage)
		if err == nil {
			return answer.Load, nil
		} else if !client.IsUnavailable(err) {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(time.Second):
		}
	}
}
