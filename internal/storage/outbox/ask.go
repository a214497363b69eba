package outbox

// This file asks a site, from any node of the cluster, which notices it keeps.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

// Flush returns once the ledger has all that a site's loaders had said of some tables when it was called. It asks again until the context ends.
func Flush(ctx context.Context, m *mesh.Mesh, site piece.Site, tables ...string) error {
	var reason error
	for {
		err := Ask(ctx, m, site, tables...)
		if err == nil {
			return nil
		}
		if !errors.Is(reason, ErrKept) { // a last try that the deadline cuts short must not hide the site's answer
			reason = err
		}
		if !pause(ctx) {
			return fmt.Errorf("ask site %s for the loads that it has not recorded: %w", site, reason)
		}
	}
}

// ErrKept says that a site has a notice which the ledger lacks.
var ErrKept = errors.New("it has yet to reach the ledger")

// Ask is one try at Flush. A site that cannot yet rule a notice out may still know of one, and then the error is ErrKept too.
func Ask(ctx context.Context, m *mesh.Mesh, site piece.Site, tables ...string) error {
	return AskUpTo(ctx, m, site, math.MaxInt64, tables...)
}

// AskUpTo is Ask for the notices that are due by a revision of the ledger.
func AskUpTo(ctx context.Context, m *mesh.Mesh, site piece.Site, due int64, tables ...string) error {
	kept, err := askSite(ctx, m, site, true)
	if errors.As(err, new(incomplete)) {
		briefly, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		kept, _ = askSite(briefly, m, site, false) // the first error stands
	}
	for _, table := range tables {
		if name := strings.ToLower(table); slices.Contains(kept.Tables, name) && kept.Due[name] <= due {
			return fmt.Errorf("%w with a load of table %s", ErrKept, table)
		}
	}
	return err
}

// Tables lists, in lower case, those for which a site keeps notices.
func Tables(ctx context.Context, m *mesh.Mesh, site piece.Site) ([]string, error) {
	kept, err := askSite(ctx, m, site, true)
	return kept.Tables, err
}

// incomplete is the error of a site that has answered, but cannot yet speak for all its nodes.
type incomplete string

func (e incomplete) Error() string { return string(e) }

// askSite has one node list the tables that a new and complete survey of its site finds, or else those that its last one found.
func askSite(ctx context.Context, m *mesh.Mesh, site piece.Site, complete bool) (backlog, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*callLimit) // for the survey that is under way, and then its own
	defer cancel()
	node := m.Self()
	if site != node.Site() {
		var found bool
		if node, found = m.Lead(site); !found || !m.Reachable(site) {
			return backlog{}, mesh.ErrUnreachable
		}
	}
	res, err := mesh.Call[bool, backlog](ctx, m, node, siteMethod, &complete)
	if connect.IsWireError(err) {
		return backlog{}, incomplete(err.Error())
	} else if err != nil {
		return backlog{}, errors.New(err.Error()) // its code is not the caller's
	}
	return *res, nil
}
