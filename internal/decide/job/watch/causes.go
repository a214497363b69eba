package watch

import (
	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// Causes lists all that holds up a job which is Waiting, for its history. A cause may be listed twice.
func (w *Watch) Causes() (causes []piece.Cause) {
	if w.Waiting() == "" {
		return nil
	}
	for _, st := range w.view.Stages() {
		if !st.UnderWay() {
			continue
		}
		for i, sh := range st.Shares() {
			switch name := w.sites[sh.Site].name; {
			case !w.isLive(sh.Site) && w.onlyAt(st, i) != "":
				causes = append(causes, piece.Cause{Kind: piece.ForDark, Site: name})
			case w.isLive(sh.Site) && sh.Missing != nil:
				causes = append(causes, piece.Cause{Kind: piece.ForLost, Site: name, Table: sh.Missing.Table})
			}
		}
	}
	for i := range w.view.Live().All() {
		if s := w.sites[i]; s.shortage.State != order.Enough || w.config.Atlas.Bulletin(s.name).Full {
			causes = append(causes, piece.Cause{Kind: piece.ForDisk, Site: s.name})
		}
	}
	if causes == nil { // its region, or the second copy of its output, needs any one of several sites
		return []piece.Cause{{Kind: piece.ForDark}}
	}
	return causes
}
