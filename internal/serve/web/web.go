// Package web serves the dashboard, metrics and profiles, on every node's
// ordinary port. Each needs a user's token, and none changes anything.
//
//	/dashboard/        the page, which is the files under page/ as they are
//	/metrics           this node alone, for Prometheus
//	/metrics/cluster   sites, links, jobs and the ledger, as this node sees them
//	/debug/pprof/      Go's profiles, for administrators
package web

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/klauspost/compress/gzhttp"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
	"braid/internal/serve/budget"
	"braid/internal/serve/survey"
)

//go:embed page
var files embed.FS

// mostEnded bounds the jobs on one page that have ended in each way, so that finished ones push out none that failed. Open ones are all there.
const mostEnded = 500

// cost allows for a picture of a large cluster, and for compressing it. No request has a body.
var cost = budget.Cost{Answer: 16 << 20, Lists: true}

// A Source is where the pages' contents come from: a *survey.Surveyor.
type Source interface {
	Look(context.Context) survey.Picture
	Run(context.Context, tabledb.JobID) (survey.Run, error)
	Vitals() survey.Vitals
}

// Register serves it all on the node's port, which it can itself reach at the address.
func Register(m *mesh.Mesh, gate *auth.Gate, source Source, address string) {
	m.HandlePublic("GET /{$}", gate.Admit(auth.Monitor, cost, http.RedirectHandler("/dashboard/", http.StatusFound)))
	m.HandlePublic("GET /dashboard/", gate.Admit(auth.Monitor, cost, http.StripPrefix("/dashboard", Dashboard(source, dialSelf(address, m.Identity())))))
	m.HandlePublic("GET /metrics", gate.Admit(auth.Monitor, cost, nodeMetrics(source)))
	m.HandlePublic("GET /metrics/cluster", gate.Admit(auth.Monitor, cost, clusterMetrics(source)))
	for name, profile := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		m.HandlePublic("GET /debug/pprof/"+name, gate.Admit(auth.Administer, cost, profile))
	}
}

// Dashboard serves the page and its data. The page's addresses are relative, so
// it works under any prefix.
func Dashboard(source Source, dial Dialer) http.Handler {
	page, _ := fs.Sub(files, "page") // fails only for a malformed name
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServerFS(page))
	routes.Handle("/night.json", answer(func(r *http.Request) (any, error) { return nightOf(source.Look(r.Context())), nil }))
	routes.Handle("/job.json", answer(func(r *http.Request) (any, error) { return source.Run(r.Context(), tabledb.JobID(r.FormValue("id"))) }))
	routes.Handle("/status.json", dial.serve(readStatus))
	routes.Handle("/tables.json", dial.serve(readTables))
	routes.Handle("/made.json", dial.serve(readMade))
	routes.Handle("/stale.json", dial.serve(readStale))
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Names and SQL are users' own text. Should any ever be taken for markup, it cannot run.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		routes.ServeHTTP(w, r)
	}))
}

type night struct {
	survey.Picture
	Findings []survey.Finding `json:"findings"`
	Isolated bool             `json:"isolated"`
	// Omitted counts the oldest jobs that have ended, which are not listed.
	Omitted int `json:"omitted"`
	// Ended counts the jobs in each final state, with those.
	Ended map[string]int `json:"ended"`
}

func nightOf(p survey.Picture) night {
	n := night{Picture: p, Findings: p.Findings(), Isolated: survey.Isolated(p), Ended: map[string]int{}}
	n.Jobs = nil
	for _, j := range slices.Backward(p.Jobs) {
		if j.State.Ended() {
			if n.Ended[fmt.Sprint(j.State)]++; n.Ended[fmt.Sprint(j.State)] > mostEnded {
				n.Omitted++
				continue
			}
		}
		n.Jobs = append(n.Jobs, j)
	}
	return n
}

// answer serves a value as JSON, or its error as text.
func answer(read func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		value, err := read(r)
		switch {
		case errors.Is(err, core.ErrNotFound):
			http.Error(w, err.Error(), http.StatusNotFound)
		case errors.Is(err, auth.ErrForbidden):
			http.Error(w, err.Error(), http.StatusForbidden)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(value) // the browser has gone
		}
	}
}
