package job

import (
	"slices"

	"braid/internal/decide/job/rules"
	"braid/internal/decide/order"
)

// On the short way (route/short.go), sites report files before the layout has named their runs. The rules pass over those,
// and a site tells of each file only once. So this file keeps such holdings, and tells the rules again when the runs are named.

// keepEarly notes a site's latest holding of each stage that has one group and a run still open.
func (s *site) keepEarly(stages []*rules.Stage, r order.Report) {
	if r.Fresh {
		s.early = nil
	}
	for _, st := range stages {
		if _, groups := st.Progress(); groups != 1 {
			continue
		}
		for _, h := range r.Holdings {
			if h.Layout != st.LayoutID() {
				continue
			}
			if s.early = slices.DeleteFunc(s.early, func(was order.Holding) bool { return was.Layout == h.Layout }); st.Open() != 0 {
				s.early = append(s.early, h)
			}
		}
	}
}

// tellEarly follows the naming of a stage's last run. The rules still pass over a holding that bears any other runs.
func (d *Driver) tellEarly(st *rules.Stage) {
	for number, s := range d.sites {
		if at := slices.IndexFunc(s.early, func(h order.Holding) bool { return h.Layout == st.LayoutID() }); at >= 0 {
			d.rules.Hear(number, order.Report{Holdings: s.early[at : at+1]})
			s.early = slices.Delete(s.early, at, at+1)
		}
	}
	d.tick(d.rules.Now())
}
