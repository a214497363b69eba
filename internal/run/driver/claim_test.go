package driver

import (
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/permit"
)

func TestAnOfficeWithoutJobsKnowsWhenItWasLastOutnumbered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		office := &term{self: "a", atlas: job.NewAtlas(), began: time.Now()}
		for _, site := range []piece.Site{"a", "b", "c"} {
			office.atlas.Add(site, 0)
		}
		office.atlas.Connected("a")
		time.Sleep(time.Hour) // without a tick
		office.with(func() { office.atlas.Connected("b") })
		if office.atlas.MayTakeOver("1", permit.Data{}, "c", "a", office.atlas.InTouch(office.now()), office.now()) {
			t.Error("a site that was cut off until this moment takes a job from one that it has yet to hear")
		}
	})
}
