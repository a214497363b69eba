package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/scenario"
)

// home is the folder of a standing lab's socket. Only its user can reach it.
func home() (string, error) {
	dir := filepath.Join(os.TempDir(), fmt.Sprint("braid-labs-", os.Getuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	info, err := os.Lstat(dir)
	if err == nil && (!info.IsDir() || info.Sys().(*syscall.Stat_t).Uid != uint32(os.Getuid())) {
		err = fmt.Errorf("%s belongs to someone else; set $TMPDIR to a folder of your own", dir)
	}
	return dir, err
}

// Serve keeps the scenario's cluster up, with its data loaded and neither jobs
// nor events played, until a Remote says Down. It calls ready once it is there.
func Serve(ctx context.Context, name string, s *scenario.Scenario, config cluster.Config, ready func(logs string)) error {
	listener, err := Listen(name)
	if err != nil {
		return err
	}
	defer listener.Close()
	c, err := start(ctx, s, config, new(Report))
	if err != nil {
		return err
	}
	defer c.Close()
	if err := cluster.Each(c.Nodes(""), (*cluster.Node).Snapshot); err != nil {
		return fmt.Errorf("keep the disks of time 0: %w", err)
	}
	ctx, down := context.WithCancel(ctx)
	defer down()
	if err := Answer(ctx, down, listener, s, c); err != nil {
		return err
	}
	ready(c.Logs)
	<-ctx.Done()
	return nil
}

// Answer lets Remotes control a cluster until the listener is closed. It returns at once, and calls down when one says Down.
func Answer(ctx context.Context, down context.CancelFunc, listener net.Listener, s *scenario.Scenario, c *cluster.Cluster) error {
	server := rpc.NewServer()
	if err := server.RegisterName("Lab", &standing{ctx, down, s, c}); err != nil {
		return err
	}
	go func() { // as server.Accept, which would log the listener's closing as an error
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.ServeConn(conn)
		}
	}()
	return nil
}

// Listen takes a standing lab's name, by which Connect finds it.
func Listen(name string) (net.Listener, error) {
	dir, err := home()
	if err != nil {
		return nil, err
	}
	if other, err := Connect(name); err == nil {
		other.Close()
		return nil, fmt.Errorf("the lab %q is up already; stop it with `braid lab down`, or choose another --name", name)
	}
	os.Remove(filepath.Join(dir, name)) // left by a lab that was killed
	return net.Listen("unix", filepath.Join(dir, name))
}

// standing answers a Remote.
type standing struct {
	ctx      context.Context
	down     context.CancelFunc
	scenario *scenario.Scenario
	cluster  *cluster.Cluster
}

// A Door is how a command gets inside a site.
type Door struct {
	// Namespace is for network.Enter. It is empty if the lab is unshaped.
	Namespace string
	Profile   string
}

func (s *standing) Door(site piece.Site, door *Door) error {
	if !s.scenario.HasSite(site) {
		return fmt.Errorf("the lab has no site %s", site)
	}
	door.Profile = s.cluster.Profile(site)
	if s.cluster.Network != nil {
		door.Namespace = s.cluster.Network.Path(site)
	}
	return nil
}

func (s *standing) Event(text string, _ *bool) error {
	event, err := scenario.ParseEvent(text)
	if err != nil {
		return err
	}
	if kind, job := event.What(); kind == scenario.Cancel || kind == scenario.Retry {
		return s.change(event, job)
	}
	if err := s.scenario.CheckEvent(event); err != nil {
		return err
	}
	undo, err := s.cluster.Inject(event)
	if err == nil && event.For != nil {
		go func() {
			if cluster.Sleep(s.ctx, *event.For) {
				if err := undo(); err != nil {
					slog.Error("a fault did not end", "event", text, "err", err)
				}
			}
		}()
	}
	return err
}

func (s *standing) change(event scenario.Event, job string) error {
	user, err := s.cluster.NewUser(s.cluster.SitesUp()...)
	if err != nil {
		return err
	}
	defer user.Close()
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	return user.Do(ctx, 0, func(ctx context.Context, c *client.Client) error {
		_, err := change(ctx, c, event, job)
		return err
	})
}

// Down never answers: the connection ends with the process, when all is gone.
func (s *standing) Down(bool, *bool) error {
	s.down()
	select {}
}

// A Remote controls a standing lab from another process.
type Remote struct{ *rpc.Client }

// Connect finds the standing lab of that name.
func Connect(name string) (Remote, error) {
	dir, err := home()
	if err != nil {
		return Remote{}, err
	}
	c, err := rpc.Dial("unix", filepath.Join(dir, name))
	if err != nil {
		return Remote{}, fmt.Errorf("no lab named %q is up; start one with `braid lab up DIR`", name)
	}
	return Remote{c}, nil
}

// Event makes an event happen now. A fault with `for` ends by itself.
func (r Remote) Event(text string) error { return r.Call("Lab.Event", text, nil) }

// Door finds the way into a site.
func (r Remote) Door(site piece.Site) (door Door, err error) {
	err = r.Call("Lab.Door", site, &door)
	return door, err
}

// Down returns when the lab is gone.
func (r Remote) Down() error {
	var refused rpc.ServerError
	if err := r.Call("Lab.Down", true, nil); errors.As(err, &refused) {
		return err
	}
	return nil
}
