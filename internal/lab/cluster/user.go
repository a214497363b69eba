package cluster

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"braid/client"
	"braid/internal/ledger"
	"braid/internal/piece"
)

const (
	// probeLimit lets a client pass over a paused node, and the ledger elect a leader.
	probeLimit = 6 * time.Second
	// probePause keeps the probes' share of the slowest link under a percent.
	probePause = 2 * time.Second
)

// probe asks for a job that does not exist. Only the ledger can deny it.
func probe(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	_, err := c.Status(ctx, string(ledger.IDOf("", "")))
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return err
}

// A User has a client at each of some sites, and turns to another site when
// the one in use stops answering. It is told nothing of the lab's faults.
type User struct {
	desks  []*desk
	stop   context.CancelFunc
	probes sync.WaitGroup
}

type desk struct {
	*client.Client
	silent atomic.Bool
}

func (d *desk) answers() bool { return !d.silent.Load() }

// NewUser makes a user of the given sites, or else of all.
func (c *Cluster) NewUser(sites ...piece.Site) (*User, error) {
	ctx, stop := context.WithCancel(context.Background())
	u := &User{stop: stop}
	for _, site := range c.Sites {
		if len(sites) > 0 && !slices.Contains(sites, site.Name) {
			continue
		}
		own, err := c.Client(site.Name)
		if err != nil {
			u.Close()
			return nil, err
		}
		d := &desk{Client: own}
		u.desks = append(u.desks, d)
		u.probes.Go(func() {
			for Sleep(ctx, probePause) {
				d.silent.Store(probe(ctx, own) != nil)
			}
		})
	}
	return u, nil
}

// Close ends the user's probes and connections.
func (u *User) Close() {
	u.stop()
	u.probes.Wait()
	for _, d := range u.desks {
		d.Close()
	}
}

// Do makes a call at the site whose turn it is. If that site is or falls silent
// while another answers, the call is cancelled and made again there.
func (u *User) Do(ctx context.Context, turn int, call func(context.Context, *client.Client) error) error {
	for ; ; turn++ {
		d := u.desks[turn%len(u.desks)]
		worthStaying := func() bool { return d.answers() || !slices.ContainsFunc(u.desks, (*desk).answers) }
		if !worthStaying() {
			continue
		}
		here, leave := context.WithCancel(ctx)
		go func() {
			for Sleep(here, 200*time.Millisecond) && worthStaying() {
			}
			leave()
		}()
		err := call(here, d.Client)
		left := here.Err() != nil
		leave()
		if err == nil || !left || ctx.Err() != nil {
			return err
		}
	}
}

// Sleep waits, and reports whether the context lasted.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
