package job

import (
	"braid/internal/job/atlas"
	"braid/internal/job/explain"
	"braid/internal/job/route"
	"braid/internal/piece"
)

// These let the rest of braid import this package alone.
type (
	Atlas = atlas.Atlas

	Status       = explain.Status
	StageStatus  = explain.StageStatus
	SiteProgress = explain.SiteProgress
	GroupStatus  = explain.GroupStatus
	KeyTerm      = explain.KeyTerm
	Outlook      = explain.Outlook
	Forecast     = explain.Forecast

	Move   = route.Move
	Detour = route.Detour
	Market = route.Market
)

// NewAtlas returns an atlas that knows of no site.
func NewAtlas() *Atlas { return atlas.New() }

// LooksSmall reports whether a plan's guesses make it a job that is over in a moment on this cluster.
func LooksSmall(a *Atlas, stages []piece.Stage) bool { return route.LooksSmall(a, stages) }

// Foresee guesses the traffic of a job that has not begun, if it were driven from a site.
func Foresee(a *Atlas, self piece.Site, stages []piece.Stage, demands []piece.Demand) Forecast {
	d := New(Config{Self: self, Atlas: a}, 0)
	d.tick(0)
	return d.Forecast(stages, demands)
}
