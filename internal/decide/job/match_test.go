package job_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/order"
	"braid/internal/decide/place"
	"braid/internal/decide/sample"
)

// hugeStage returns a driver whose seven sites hold their pieces of about so many groups.
func hugeStage(groups, window int) *job.Driver {
	names, atlas := []piece.Site{"a", "b", "c", "d", "e", "f", "g"}, job.NewAtlas()
	for i, site := range names {
		b := order.Bulletin{Slots: 1000, Links: map[piece.Site]order.Link{}}
		for j, to := range names {
			b.Links[to] = order.Link{Rate: int64(5e6 * (1 + (i+1)*(j+1)%40)), RTT: 100 * time.Millisecond}
		}
		atlas.Add(site, 0)
		atlas.Connected(site)
		atlas.Heard(site, b, 0)
	}
	config := job.Config{Self: "a", Atlas: atlas, Options: job.Options{Rule: place.Priced}, Holders: map[string][]piece.Site{"t": names}}
	config.Limits = order.Limits{Batches: 4096, Effort: 512, Window: window}
	d := job.New(config, 0)
	d.Decide(0)
	d.Planned([]piece.Stage{stage})
	feed := d.Decide(0).Orders[0].Feeds[0]
	const own = 64 << 20 / 7
	for _, site := range names {
		side := sample.Side{Rows: 1 << 40, Bytes: int64(groups) * own}
		for key := range groups {
			side.Marks = append(side.Marks, sample.Mark{Key: binary.BigEndian.AppendUint32(nil, uint32(key)), Rows: 1, Bytes: own})
		}
		d.Reported(site, order.Report{Progress: []order.Progress{{Feed: feed.ID, Mapped: 1, Batches: 1, Sample: sample.Share{side}}}})
	}
	layout := d.Decide(0).Orders[0].Layouts[0]
	for share, site := range names {
		var report order.Report
		for g := range layout.Groups() {
			pieces := []order.HeldPiece{{Cover: piece.Share(share), Size: own + int64(g*(share+1)%1000)<<10}}
			report.Holdings = append(report.Holdings, order.Holding{Layout: layout.ID, Group: g, Pieces: pieces})
		}
		d.Reported(site, report)
	}
	d.Decide(0)
	return d
}

// An operation is one second of a stage of 100,000 groups.
func BenchmarkWindow(b *testing.B) {
	for _, window := range []int{2048, 1 << 20} {
		b.Run(fmt.Sprint(window), func(b *testing.B) {
			d, now := hugeStage(100_000, window), time.Duration(0)
			for b.Loop() {
				for range 40 {
					now += 25 * time.Millisecond
					d.Decide(now)
				}
			}
			story, _ := cbor.Marshal(d.Status(true))
			b.ReportMetric(float64(len(story))/1e6, "MB/story")
		})
	}
}

func TestAWindowForeseesTheWholeStage(t *testing.T) {
	whole, windowed := hugeStage(3000, 3000).Outlook().Left, hugeStage(3000, 200).Outlook().Left
	if whole == 0 || windowed < whole*9/10 || windowed > whole*11/10 {
		t.Errorf("all groups need %v, and a window says %v", whole, windowed)
	}
}
