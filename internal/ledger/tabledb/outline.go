package tabledb

// This file reduces a table to what tells whether a job must wait for a site, so that jobs can share the work of judging it.

import (
	"fmt"
	"reflect"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
)

// cachedCalendars of an outline take some 300 KB each, for a table of hours.
const cachedCalendars = 8

// An Outline is a table's head, its seals and its typical loads. It has no version and no open loads, and its counts of rows mean
// nothing. So a further batch in one of a site's partitions leaves it as it is. Do not change what it points to.
type Outline struct {
	Table Table
	// Begun is Table.Begun, and Partitions are those of HistoriesOf. Each is worked out once.
	Begun      func() []string
	Partitions func() await.Partitions
	// PartlyBack is of the whole table, since it goes by counts of rows.
	PartlyBack map[piece.Site][]string
	// Watermarks are too. They are empty unless the table is declared to have them.
	Watermarks await.Watermarks

	calendars *lru.Cache[string, func() Calendar]
}

// A Calendar is an outline's dates at some time, with their candidates.
type Calendar struct {
	Dates              await.Dates
	Dated              bool
	Sites              []await.Site
	Candidates, Beyond []string
}

// lastOutline is shared by a table's versions.
type lastOutline struct {
	mu      sync.Mutex
	outline *Outline
	// table equals the outline's. It shares its slices with the latest version, which makes the next comparison quick.
	table Table
	// watermarks are those of the table's version marked.
	watermarks await.Watermarks
	marked     int64
}

// OutlineOf gives the very same outline for as long as a table's versions have equal ones.
func OutlineOf(t Table) *Outline {
	last := t.outlined
	if last == nil || t.Kept {
		last = new(lastOutline)
	}
	back, marks := PartlyBack(t), last.watermarksOf(t)
	t.FailedLoads = t.unsettled()  // that takes the newest loads
	if len(undatedLoads(t)) == 0 { // or else each load's bounds count
		t.Loads = typicalLoads(t)
	}
	t.Version, t.ReadAt, t.Loading, t.Replaced, t.index, t.sums, t.outlined = 0, 0, nil, nil, nil, nil, nil
	granted := t.Grants.Sites() // the rest of a grant changes with each batch
	t.Grants = nil
	for _, site := range granted {
		t.Grants = append(t.Grants, Grant{Site: site})
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.outline == nil || !reflect.DeepEqual(last.table, t) || !reflect.DeepEqual(last.outline.PartlyBack, back) || !reflect.DeepEqual(last.outline.Watermarks, marks) {
		calendars, _ := lru.New[string, func() Calendar](cachedCalendars) // fails only for a size below 1
		last.outline = &Outline{t, sync.OnceValue(t.Begun), sync.OnceValue(func() await.Partitions { return await.Read(HistoriesOf(t)) }), back, marks, calendars}
	}
	last.table = t
	return last.outline
}

// Equal is quick for outlines that OutlineOf has found to be equal.
func (o *Outline) Equal(other *Outline) bool {
	return o == other || reflect.DeepEqual(o.Table, other.Table) && reflect.DeepEqual(o.PartlyBack, other.PartlyBack) && reflect.DeepEqual(o.Watermarks, other.Watermarks)
}

// watermarksOf works them out once for each version that is read as the latest, however many jobs wait.
func (last *lastOutline) watermarksOf(t Table) await.Watermarks {
	if t.Watermark.Column == "" || t.ReadAt == 0 {
		return WatermarksOf(t)
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.marked != t.Version {
		last.watermarks, last.marked = WatermarksOf(t), t.Version
	}
	return last.watermarks
}

// Calendar is for a job whose clock says now. No period begins within a minute, so the jobs of one minute share it.
func (o *Outline) Calendar(now time.Time, gone, dark []piece.Site) Calendar {
	now = now.Truncate(time.Minute)
	calendar := sync.OnceValue(func() (c Calendar) {
		partitions := o.Partitions().With(gone, dark)
		c.Sites = partitions.Sites
		if c.Dates, c.Dated = partitions.Dates(now, o.Table.Date); c.Dated {
			c.Candidates, c.Beyond = c.Dates.Candidates()
		}
		return c
	})
	if earlier, found, _ := o.calendars.PeekOrAdd(fmt.Sprintf("%d %q %q", now.Unix(), gone, dark), calendar); found {
		return earlier()
	}
	return calendar()
}
