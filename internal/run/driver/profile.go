package driver

import (
	"context"
	"encoding/json"
	"log/slog"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// profile adds a job's plans, feeds and layouts to the debug log. With the lines
// of package site, they let the simulator predict other runs from this one.
func (a *attempt) profile(what string, value any) {
	if slog.Default().Enabled(context.Background(), slog.LevelDebug) {
		text, _ := json.Marshal(value) // plain data cannot fail
		slog.Debug("profile "+what, "owner", a.record.Attempt, "name", a.record.Name, "json", string(text))
	}
}

func (a *attempt) profileMemo(memo order.Memo) {
	for _, feed := range memo.Feeds {
		reads := map[int][]piece.Owner{}
		for _, read := range feed.Slices {
			reads[read.Side] = append(reads[read.Side], read.Attempt)
		}
		a.profile("feed", struct {
			Stage  piece.ID
			Sites  []piece.Site
			Slices map[int][]piece.Owner // by side
		}{feed.Stage.ID, feed.Sites, reads})
	}
	for _, layout := range memo.Layouts {
		a.profile("layout", order.Layout{ID: layout.ID, Stage: layout.Stage, Overlaps: layout.Overlaps})
	}
}
