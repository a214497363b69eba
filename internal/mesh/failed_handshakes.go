package mesh

// This file tells the log whose handshakes fail.

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
)

const (
	reportEvery = 10 * time.Second
	// Fewer failures between two reports are ordinary, as when a node is killed.
	worthReporting = 20
	// mostCallers bounds what strangers can make the count hold, and callersNamed a line of the log.
	mostCallers, callersNamed = 1024, 5
	// longestService bounds a name that a stranger may have chosen.
	longestService = 64
)

// A caller is all that is known of one whose handshake has failed.
type caller struct{ host, service string }

// failedHandshakes counts those since the last report.
type failedHandshakes struct {
	mu       sync.Mutex
	total    int
	byCaller map[caller]int
	lastErr  error
}

// note takes the protocols that the caller offered, if it got so far.
func (f *failedHandshakes) note(from net.Addr, offered []string, err error) {
	c := caller{host: hostOf(from.String()), service: "a user"}
	if len(offered) > 0 && strings.HasPrefix(offered[0], anyVersion) {
		_, c.service = parseProtocol(offered[0])
		c.service = c.service[:min(len(c.service), longestService)]
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.total, f.lastErr = f.total+1, err; f.byCaller == nil {
		f.byCaller = map[caller]int{}
	}
	if len(f.byCaller) < mostCallers || f.byCaller[c] > 0 {
		f.byCaller[c]++
	}
}

func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr) // an address without a port has no host either
	return host
}

// report logs one line for many failures, since a line for each would add to the overload that causes them.
func (f *failedHandshakes) report(ctx context.Context, to *slog.Logger) {
	for ctxtime.Sleep(ctx, reportEvery) {
		f.mu.Lock()
		total, byCaller, lastErr := f.total, f.byCaller, f.lastErr
		f.total, f.byCaller = 0, nil
		f.mu.Unlock()
		byHost, byService := map[string]int{}, map[string]int{}
		for c, count := range byCaller {
			byHost[c.host] += count
			byService[c.service] += count
		}
		if total == 0 {
			continue
		}
		log := to.Debug
		if total >= worthReporting {
			log = to.Warn
		}
		log("handshakes have failed", "count", total, "within", reportEvery, "hosts", len(byHost),
			"from", commonest(byHost), "for", commonest(byService), "last", lastErr)
	}
}

func commonest(counts map[string]int) string {
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	names = names[:min(callersNamed, len(names))]
	for i, name := range names {
		names[i] = fmt.Sprintf("%s: %d", name, counts[name])
	}
	return strings.Join(names, ", ")
}
