// Package explain says how a job is getting on, and why its groups went where they did.
// It only reads: nothing that a driver decides depends on it.
package explain

import (
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/job/watch"
)

// These are all of the package's constants. Each was chosen by hand.
const (
	// forecastGroups is enough groups for a matching to spread as it would with more.
	forecastGroups = 128
	// mapShare is the share of a stage's progress that its map counts for.
	mapShare = 0.25
	// noticeable is the least time on a link for which that link is named as what the job waits for.
	noticeable = time.Second
	// longest, in seconds, keeps a wild guess from overflowing a Duration.
	longest = 365 * 24 * 3600
	// mostBytes does the same for a count of bytes.
	mostBytes = 1 << 60
)

// A Job explains one attempt.
type Job struct {
	driver piece.Site
	sites  []piece.Site
	view   *rules.View
	router route.Report
	watch  *watch.Watch
}

// New explains the attempt that is driven from a site.
func New(driver piece.Site, view *rules.View, router route.Report, watch *watch.Watch) Job {
	return Job{driver, view.Sites(), view, router, watch}
}

// Waiting says in one sentence what holds the job up, if anything does.
func (j Job) Waiting() string { return j.watch.Waiting() }
