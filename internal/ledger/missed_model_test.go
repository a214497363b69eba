package ledger_test

// This file plays random loads, seals and drops while site b comes and goes. Whenever b is in reach, the table has just the
// rows and seals that no drop has covered. The only exception is a load that a drop has missed, and b owes just those days.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// A dropModel's maps are by a site and one of its days.
type dropModel struct {
	*logModel
	a, b *modelSite
	rows map[tabledb.Seal]int
	// sealed has the seals that count. These three are for site b while it is dark: the seals that it believes in, the
	// rows that it has not published, and the days that were dropped.
	sealed, believed map[tabledb.Seal]bool
	inTail           map[tabledb.Seal]int
	missed           map[tabledb.Seal]bool
	// escaped has the days of b's that had rows in its tail when they were dropped.
	escaped map[string]bool
	reached map[string]int
}

func (m *dropModel) anyDay(s *modelSite) tabledb.Seal {
	return tabledb.Seal{Site: s.name, Partition: fmt.Sprint("day=", m.random.IntN(4))}
}

func (m *dropModel) loadDay(s *modelSite) {
	day := m.anyDay(s)
	if m.sealed[day] || m.believed[day] {
		return
	}
	m.files++
	offer := tabledb.Offer{Sources: []tabledb.Source{at(uint64(m.files), day.Partition, fmt.Sprint(m.files))}}
	begun, err := s.Log.BeginLoad(m.ctx, "t", s.identity.Node(), offer)
	m.must(err)
	m.must(m.commit(s, begun))
	if m.rows[day]++; s.copied != nil {
		m.inTail[day]++
	}
}

func (m *dropModel) sealDay(s *modelSite) {
	day := m.anyDay(s)
	m.must(s.Log.Seal(m.ctx, "t", day.Partition))
	if m.sealed[day] = !m.missed[day]; s.copied != nil {
		m.believed[day] = true
	}
	if m.missed[day] {
		m.reached["a seal that does not count"]++
	}
}

// dropAtA has the sites in reach answer its barrier.
func (m *dropModel) dropAtA(s tabledb.Selection) error {
	ctx, cancel := context.WithCancel(m.ctx)
	answered := make(chan struct{})
	reachable := tabledb.Except(m.sites, func(o *modelSite) bool { return o.copied != nil })
	for _, each := range reachable {
		go func() {
			ledgertest.Loader{Ledger: each.Ledger}.AnswerBarriers(ctx)
			answered <- struct{}{}
		}()
	}
	_, err := m.a.DropAsOf(m.ctx, "t", s, 0)
	cancel()
	for _, each := range reachable {
		<-answered
		defer m.publish(each) // which opens its gate
	}
	return err
}

func (m *dropModel) dropDay(s *modelSite) {
	selection := tabledb.Selection{Partition: m.anyDay(s).Partition, Site: []piece.Site{"", s.name}[m.random.IntN(2)]}
	err := m.dropAtA(selection)
	for _, each := range m.sites {
		day := tabledb.Seal{Site: each.name, Partition: selection.Partition}
		switch {
		case selection.Site != "" && selection.Site != each.name:
		case errors.Is(err, core.ErrNotFound) && (each.copied != nil || m.rows[day] > 0):
			m.fail("%v was not found", day)
		case errors.Is(err, core.ErrNotFound), errors.Is(err, core.ErrInvalid) && m.rows[day] == m.inTail[day]:
		default:
			m.must(err)
			m.rows[day], m.sealed[day] = m.inTail[day], false
			if m.missed[day] = each.copied != nil; m.inTail[day] > 0 {
				m.escaped[day.Partition] = true
			}
		}
	}
}

func (m *dropModel) cutOrMendB(*modelSite) {
	m.publish(m.b)
	m.cutOrMend(m.b)
	m.believed, m.inTail, m.missed = map[tabledb.Seal]bool{}, map[tabledb.Seal]int{}, map[tabledb.Seal]bool{}
	for day, sealed := range m.sealed {
		m.believed[day] = sealed && m.b.copied != nil && day.Site == m.b.name
	}
}

// checkAll also does what the user would about a debt, so that the next one shows.
func (m *dropModel) checkAll() {
	for _, s := range m.sites {
		if m.random.IntN(2) == 0 {
			m.publish(s)
		}
		standing := ok(s.Log.Publishing.Read(m.ctx, idOfT()))
		ok(s.Log.FindTwins(m.ctx, standing.Tail, standing.Table))
		m.publish(s)
	}
	table, rows := ok(m.a.Table(m.ctx, "t")), map[tabledb.Seal]int{}
	for _, load := range table.Loads {
		rows[tabledb.Seal{Site: load.Site, Partition: load.Partitions[0].Name}] += int(load.Sum().Rows)
	}
	for _, day := range slices.Concat(slices.Collect(maps.Keys(m.rows)), slices.Collect(maps.Keys(m.sealed))) {
		if sealed := slices.Contains(table.Seals, day); rows[day] != m.rows[day] || sealed != m.sealed[day] {
			m.fail("%v has %d rows and a seal (%v), and not %d (%v)", day, rows[day], sealed, m.rows[day], m.sealed[day])
		}
	}
	owed, want := ok(m.b.Log.Read(m.ctx, idOfT())).Owed.Partitions, slices.Sorted(maps.Keys(m.escaped))
	if !slices.Equal(owed, want) {
		m.fail("site b owes %q, and not %q", owed, want)
	}
	m.reached["a load that a drop has missed"] += len(want)
	m.must(m.b.Log.Forgo(m.ctx, "t", tabledb.Waiver{}))
	clear(m.escaped)
}

func TestASiteThatReturnsJudgesItsTailAgainstTheDropsThatItMissed(t *testing.T) {
	reached := map[string]int{}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &dropModel{logModel: newLogModel(t, seed), reached: reached, escaped: map[string]bool{}}
			m.a, m.b, m.rows, m.sealed = m.sites[0], m.sites[1], map[tabledb.Seal]int{}, map[tabledb.Seal]bool{}
			m.must(m.a.Declare(m.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a", "b"}, SealBy: []string{"day"}}))
			m.loadDay(m.a)
			m.loadDay(m.b)
			m.cutOrMendB(m.b)
			names := []string{"load", "load", "load", "seal", "drop", "drop", "cut or mend"}
			steps := []func(*modelSite){m.loadDay, m.loadDay, m.loadDay, m.sealDay, m.dropDay, m.dropDay, m.cutOrMendB}
			for range 60 {
				step, s := m.random.IntN(len(steps)), m.sites[m.random.IntN(2)]
				m.story = append(m.story, fmt.Sprint(names[step], " ", s.name))
				if steps[step](s); m.b.copied == nil {
					m.checkAll()
				}
			}
		})
	}
	for _, rare := range []string{"a seal that does not count", "a load that a drop has missed"} {
		if reached[rare] == 0 {
			t.Errorf("no seed came to %s", rare)
		}
	}
}
