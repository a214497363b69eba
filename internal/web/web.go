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
	"io/fs"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/klauspost/compress/gzhttp"

	"braid/internal/auth"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/survey"
)

//go:embed page
var files embed.FS

// mostEnded bounds the jobs that have ended on one page. Open ones are all there.
const mostEnded = 500

// A Source is where the pages' contents come from: a *survey.Surveyor.
type Source interface {
	Look(context.Context) survey.Picture
	Run(context.Context, ledger.JobID) (survey.Run, error)
	Vitals() survey.Vitals
}

// Register serves it all on the node's port.
func Register(m *mesh.Mesh, gate *auth.Gate, source Source) {
	m.HandlePublic("GET /{$}", gate.Require(auth.Read, http.RedirectHandler("/dashboard/", http.StatusFound)))
	m.HandlePublic("GET /dashboard/", gate.Require(auth.Read, http.StripPrefix("/dashboard", Dashboard(source))))
	m.HandlePublic("GET /metrics", gate.Require(auth.Read, nodeMetrics(source)))
	m.HandlePublic("GET /metrics/cluster", gate.Require(auth.Read, clusterMetrics(source)))
	for name, profile := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		m.HandlePublic("GET /debug/pprof/"+name, gate.Require(auth.Administer, profile))
	}
}

// Dashboard serves the page and its data. The page's addresses are relative, so
// it works under any prefix.
func Dashboard(source Source) http.Handler {
	page, _ := fs.Sub(files, "page") // fails only for a malformed name
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServerFS(page))
	routes.HandleFunc("/night.json", func(w http.ResponseWriter, r *http.Request) {
		reply(w, nightOf(source.Look(r.Context())))
	})
	routes.HandleFunc("/job.json", func(w http.ResponseWriter, r *http.Request) {
		run, err := source.Run(r.Context(), ledger.JobID(r.FormValue("id")))
		switch {
		case errors.Is(err, ledger.ErrNotFound):
			http.Error(w, err.Error(), http.StatusNotFound)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			reply(w, run)
		}
	})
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
	// Omitted counts the oldest jobs that have ended, which are not listed.
	Omitted int `json:"omitted"`
}

func nightOf(p survey.Picture) night {
	n := night{Picture: p, Findings: p.Findings()}
	n.Jobs = nil
	ended := 0
	for _, j := range slices.Backward(p.Jobs) {
		if j.State.Ended() {
			if ended++; ended > mostEnded {
				n.Omitted++
				continue
			}
		}
		n.Jobs = append(n.Jobs, j)
	}
	return n
}

func reply(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value) // the browser has gone
}
