package ledger

// This file remembers a site's recent successful commands. A success makes good the earlier tries that the ledger or an outbox
// knows of. But a request can also wait at a node that is paused, where nobody sees it, and be handled after its repeat has ended.
//
// Whatever is forgotten here makes a late notice owe more, and never less.

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/piece"
)

// successSlots bounds a site's records of a table. A command's arguments choose its slot, and it overwrites what is there.
const successSlots = 16

// A success is as much of a repeat as shows that it stands for an earlier command with the same arguments.
type success struct {
	Run
	Began time.Time
	// Found has the last few partitions of its files.
	Found []string
}

func successKey(table string, site piece.Site, r Run) string {
	return fmt.Sprintf("%s%s/%s/%x", loadedPrefix, table, site, r.Arguments%successSlots)
}

func (t *txn) noteSuccess(h history, r repeat) {
	if len(r.found) > 0 {
		run := Run{Announcement: r.Announcement, Arguments: r.Arguments, Places: r.Places}
		t.put(successKey(h.id, r.site, run), success{run, r.began, r.found[max(0, len(r.found)-setbackPartitions):]})
	}
}

// lessMadeGood leaves an announcement what it would still owe if it had been recorded before the
// success that is remembered. It guards nothing, or loaders that run side by side would undo each other's writes.
func (t *txn) lessMadeGood(h history, announcement Load) (Load, error) {
	kvs, err := t.peek(successKey(h.id, announcement.Site, announcement.Run))
	var last success
	if err != nil || kvs[0] == nil || decode(kvs[0].Value, &last) != nil { // a damaged record proves nothing, and must not stop loads
		return announcement, err
	}
	left := repeat{Run: last.Run, site: announcement.Site, began: last.Began, found: last.Found}.leaves(announcement.setback())
	return announcement.Only(func(p Partition) bool { return slices.Contains(left, p.Name) }), nil
}
