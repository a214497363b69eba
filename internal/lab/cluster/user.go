package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/ledger"
)

const (
	// probeLimit lets a client pass over a paused node.
	probeLimit = 4 * time.Second
	// probePause spares the links: each probe is a round among the ledger's voters.
	probePause = 2 * time.Second
	glance     = 200 * time.Millisecond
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
	calls  atomic.Int32
	silent atomic.Bool
}

// watch probes the site while it is in use, or silent.
func (d *desk) watch(ctx context.Context) {
	for Sleep(ctx, glance) {
		if d.calls.Load() > 0 || !d.answers() {
			d.silent.Store(probe(ctx, d.Client) != nil)
			Sleep(ctx, probePause)
		}
	}
}

func (d *desk) answers() bool { return !d.silent.Load() }

// NewUser makes a user of the given sites, or else of all.
func (c *Cluster) NewUser(sites ...piece.Site) (*User, error) {
	var clients []*client.Client
	for _, site := range c.Sites {
		if len(sites) > 0 && !slices.Contains(sites, site.Name) {
			continue
		}
		own, err := c.Client(site.Name)
		if err != nil {
			return nil, err
		}
		clients = append(clients, own)
	}
	return UserOf(clients), nil
}

// AddAnalyst adds a user who may read and submit, and gives that user a client at every site.
func (c *Cluster) AddAnalyst(ctx context.Context, name string) (*User, error) {
	admin, err := c.Client(c.Sites[0].Name)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	token, err := admin.SetUser(ctx, &api.User{Name: name, Roles: []string{"read", "submit"}})
	if err != nil {
		return nil, fmt.Errorf("add the user %s: %w", name, err)
	}
	var clients []*client.Client
	for _, site := range c.Sites {
		profile, err := client.ReadProfile(c.Profile(site.Name))
		if err != nil {
			return nil, err
		}
		profile.Token = token
		own, err := client.New(profile, client.Options{Dial: c.Dialer(site.Name)})
		if err != nil {
			return nil, err
		}
		clients = append(clients, own)
	}
	return UserOf(clients), nil
}

// UserOf makes a user of one client for each site, and takes them over.
func UserOf(clients []*client.Client) *User {
	ctx, stop := context.WithCancel(context.Background())
	u := &User{stop: stop}
	for _, own := range clients {
		d := &desk{Client: own}
		u.desks = append(u.desks, d)
		u.probes.Go(func() { d.watch(ctx) })
	}
	return u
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
			for Sleep(here, glance) && worthStaying() {
			}
			leave()
		}()
		d.calls.Add(1)
		err := call(here, d.Client)
		d.calls.Add(-1)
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
