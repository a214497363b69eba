package job

import (
	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/job/explain"
	"braid/internal/decide/job/route"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/job/watch"
)

// These let the rest of braid import this package alone.
type (
	Atlas = atlas.Atlas

	Status       = explain.Status
	StageStatus  = explain.StageStatus
	SiteProgress = explain.SiteProgress
	GroupStatus  = explain.GroupStatus
	KeyTerm      = explain.KeyTerm
	Reuse        = explain.Reuse
	Begun        = explain.Begun
	Outlook      = explain.Outlook
	Forecast     = explain.Forecast

	Published = rules.Published

	Move   = route.Move
	Detour = route.Detour
	Market = route.Market
)

// NewAtlas returns an atlas that knows of no site.
func NewAtlas() *Atlas { return atlas.New() }

// LinksBind reports whether the cluster's links are scarcer than its processors.
func LinksBind(a *Atlas) bool { return route.LinksBind(a) }

// LooksSmall reports whether a plan's guesses make it a job that is over in a moment on this cluster.
func LooksSmall(a *Atlas, stages []piece.Stage) bool { return route.LooksSmall(a, stages) }

// Unrouted guesses the bytes that a plan will put on the links of this cluster.
func Unrouted(a *Atlas, stages []piece.Stage) int64 { return explain.Unrouted(stages, len(a.Sites())) }

// Residency says what a stage keeps in a region, and what may leave it.
func Residency(stage *piece.Stage) string { return explain.Residency(stage) }

// Foresee guesses the traffic of a job that has not begun, if it were driven from a site.
func Foresee(a *Atlas, self piece.Site, stages []piece.Stage, demands []piece.Demand) Forecast {
	d := New(Config{Self: self, Atlas: a}, 0)
	d.tick(0)
	return d.Forecast(stages, demands)
}

// LongestWait ends any one wait of a job that has no deadline, unless that is for other jobs.
const LongestWait = watch.LongestWait

// Overdue is the reason of a job that has waited as long as it may.
func Overdue(hasDeadline bool, why string) string { return watch.Overdue(hasDeadline, why) }
