package lab

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/scenario"
	"braid/internal/node"
)

// Machines are the hosts of a cluster that is spread over several.
type Machines struct {
	Hosts map[piece.Site][]string
	// FirstPort is that of each machine's first node. The others follow it.
	FirstPort int
	// SlotMemory is in bytes.
	SlotMemory int64
}

// Spread deals each site's nodes round its machines, and writes the whole cluster into a folder.
func Spread(s *scenario.Scenario, m Machines, dir string) ([]node.Member, error) {
	var members []node.Member
	for _, site := range s.Sites {
		hosts, slots := m.Hosts[site.Name], max(site.Cores, 1)
		if len(hosts) == 0 {
			return nil, fmt.Errorf("site %s has no machine: add a line `%[1]s HOST`", site.Name)
		}
		for n := range site.Nodes {
			members = append(members, node.Member{
				Node: site.Node(n), Addr: net.JoinHostPort(hosts[n%len(hosts)], strconv.Itoa(m.FirstPort+n/len(hosts))),
				Slots: slots, Memory: int64(slots) * m.SlotMemory,
			})
		}
	}
	_, err := node.Prepare(dir, members)
	return members, err
}

// Play is the client's part of a night, on a cluster that Spread wrote and that
// is up and loaded. Faults and links are left to whoever has the machines.
func Play(ctx context.Context, s *scenario.Scenario, prepared node.Prepared, zero time.Time, o Options) (*Report, error) {
	if at := slices.IndexFunc(s.Jobs, func(j scenario.Job) bool { return j.User != "" }); at >= 0 {
		return nil, fmt.Errorf("job %s names a user, which only `braid lab run` can play", s.Jobs[at].Name)
	}
	if err := os.MkdirAll(o.Out, 0o755); err != nil {
		return nil, err
	}
	var clients []*client.Client
	for _, site := range s.Sites {
		profile, err := client.ReadProfile(prepared.Profile(site.Name))
		if err != nil {
			return nil, err
		}
		own, err := client.New(profile, client.Options{})
		if err != nil {
			return nil, err
		}
		clients = append(clients, own)
	}
	n := &night{Scenario: s, Options: o, report: new(Report), user: cluster.UserOf(clients), zero: zero}
	defer n.user.Close()
	ctx, cancel := context.WithDeadline(ctx, zero.Add(o.Timeout))
	defer cancel()
	n.followJobs(ctx)
	return n.report, n.report.write(o.Out)
}
