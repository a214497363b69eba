package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
	"braid/internal/run/attach"
)

// listings are what the attaching sites have told one waiting job.
type listings map[listingKey]*listing

type listingKey struct {
	table string
	since int64
}

type listing struct {
	// seals are those that the site had made when it was first asked. A listing
	// from before a seal may lack files that the seal vouches for.
	seals []tabledb.Seal
	// through is the same for what it has said by `braid load --through`.
	through time.Time
	ticket  int64
	skip    []string // as in attach.Question
	// first and last are the counts of listings in the site's answers.
	first, last int64
	trouble     string
	// failed says that the last listing which has ended did not succeed.
	failed bool
	// These are from the last answer.
	archived, refusals map[string]string
}

// vouches reports whether the files were as the ledger has them at some time since
// the job first asked. The listing after an answer may have begun before it, at a
// lead that was since replaced; the one after that cannot have. But a narrow one may
// not have looked where the stale one was wrong. It only adds files, and so spoils nothing itself.
func (l *listing) vouches(at tabledb.Attachment) bool {
	return l.first > 0 && (at.Listings == l.last || at.Listings >= l.first+2 && at.Listings-at.Narrowed != l.first+1)
}

// unlisted has each attaching site list its files, and says which have not yet.
// It gives ErrChanged if the tables must be read again to show what they listed.
func (all listings) unlisted(ctx context.Context, m *mesh.Mesh, tables []tabledb.Table, reads readsOf) (string, error) {
	var asking errgroup.Group
	var asked []*listing
	for _, table := range tables {
		for _, at := range table.Attachments {
			key, seals := listingKey{table.Name, at.Since}, sealsOf(table, at.Site)
			if all[key] == nil || !slices.Equal(all[key].seals, seals) || !all[key].through.Equal(table.Through[at.Site]) {
				all[key] = &listing{seals: seals, through: table.Through[at.Site], skip: reads.unread(ctx, table, at)}
			}
			if l := all[key]; !l.vouches(at) && !slices.Contains(asked, l) {
				asked = append(asked, l)
				asking.Go(func() error { return l.ask(ctx, m, table.Name, at) })
			}
		}
	}
	err := asking.Wait()
	var missing []string
	for _, l := range asked {
		if l.trouble != "" {
			missing = append(missing, l.trouble)
		}
	}
	return strings.Join(missing, "; "), err
}

// A readsOf tells which partitions of its tables a job may read.
type readsOf struct {
	pool   *kernel.Pool
	spec   ledger.Spec
	tables []tabledb.Table
}

// unread gives the folders that a site need not list for the job.
func (r readsOf) unread(ctx context.Context, table tabledb.Table, at tabledb.Attachment) []string {
	dates := attach.DatesOf(table, at)
	if len(dates) == 0 {
		return nil
	}
	answers, err := plan.Partitions(ctx, r.pool, Query(r.spec, r.tables), []plan.PartitionQuestion{{Table: table.Name, Partitions: dates.Folders()}})
	if err != nil { // it may name a column that only the listing will add
		return nil
	}
	return dates.Unread(slices.Concat(answers[0]...))
}

// remedy is empty unless a listing has failed. A job that has one waits only for so long.
func (all listings) remedy() string {
	for _, l := range all {
		if l.failed {
			return "mend that at its site, and the job goes on by itself; or, to do without those files, `braid detach` them"
		}
	}
	return ""
}

// Relist has the sites that are in reach list a table's files, and returns when each has done so or has failed to.
func Relist(ctx context.Context, m *mesh.Mesh, table tabledb.Table) {
	var all sync.WaitGroup
	for _, at := range table.Attachments {
		all.Go(func() {
			for question := (attach.Question{Table: table.Name}); m.Reachable(at.Site); {
				answer, err := attach.Ask(ctx, m, at.Site, question)
				if question.Ticket = answer.Ticket; err != nil || answer.Ticket == 0 {
					return
				}
			}
		})
	}
	all.Wait()
}

func sealsOf(table tabledb.Table, site piece.Site) []tabledb.Seal {
	return slices.DeleteFunc(slices.Clone(table.Seals), func(s tabledb.Seal) bool { return s.Site != site })
}

func (l *listing) ask(ctx context.Context, m *mesh.Mesh, table string, at tabledb.Attachment) error {
	answer, err := attach.Ask(ctx, m, at.Site, attach.Question{Table: table, Ticket: l.ticket, Skip: l.skip})
	if err != nil {
		l.trouble, l.failed = fmt.Sprintf("site %s cannot be asked to list table %s: %v", at.Site, table, err), true
		return nil
	}
	if answer.Ticket == 0 {
		l.failed = answer.Why != ""
	}
	switch l.ticket, l.trouble = answer.Ticket, ""; {
	case answer.Refused:
		return refusal{errors.New(answer.Why)}
	case answer.Ticket != 0:
		l.trouble = fmt.Sprintf("site %s is %s, for table %s", at.Site, answer.Why, table)
	case answer.Why != "":
		l.trouble = fmt.Sprintf("site %s cannot list table %s: %s", at.Site, table, answer.Why)
	case answer.Since != at.Since:
		return core.ErrChanged
	default:
		if l.last, l.archived, l.refusals = answer.Listings, answer.Archived, answer.Refusals; l.first == 0 {
			l.first = l.last
		}
		if !l.vouches(at) {
			return core.ErrChanged
		}
	}
	return nil
}
