package attach

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/splitlist"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/source/origin"
	"braid/internal/storage/store"
)

const (
	listMethod = "attach.List"
	readMethod = "attach.Read"
	holdMethod = "attach.Hold"

	// answerWithin is how long a question waits for its listing, before it is told how that is going.
	answerWithin = time.Second
	askLimit     = 10 * time.Second
	forgetAfter  = 10 * time.Minute
)

// A Question asks a site to list a table's files afresh.
type Question struct {
	Table string
	// New, if set, is attached with the first listing, unless it is already.
	New *tabledb.Attachment
	// Append says that New's files hold new rows, even if the table has their bytes.
	Append bool
	// Ticket is from the last answer, if that was not final.
	Ticket int64
	// Deputed says that the site's lead could not see the location, and asks this node to try.
	Deputed bool
	// Ahead says that no job or user asks (ahead.go). Such a listing is recorded only if its new files have at Least so many bytes.
	Ahead bool
	Least int64
	// Skip names folders whose files the asker cannot read, as Dates.Unread does (narrow.go).
	Skip []string
}

// An Answer says how a listing is going, or how it went.
type Answer struct {
	// Ticket is set until there is a listing that began after the first question.
	Ticket int64
	// Why says what it is busy with or, without a ticket, why it failed.
	Why string
	// Refused marks a failure that is the files' own, so that waiting would not help.
	Refused bool
	// Unseen marks a failure that another node of the site might not have.
	Unseen bool
	// Since and Listings are the attachment's, as listed. They are 0 if there is none.
	Since, Listings int64
	Files           int
	// Notes tell the user who attaches of new and missing columns.
	Notes []string
	// Archived names an object that could not be read, for some of the partitions that wait for one. The ledger has no such name.
	Archived map[string]string
	// Refusals says, for some of the partitions that have a refused file, why that is. The ledger has them only as incomplete.
	Refusals map[string]string
}

// Ask puts a question to a site's lead.
func Ask(ctx context.Context, m *mesh.Mesh, site piece.Site, q Question) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	return mesh.CallLead[Question, Answer](ctx, m, site, listMethod, q)
}

// Config is what a node lends to its desk.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	Store  *store.Store
	Pool   *kernel.Pool
	Places *origin.Places
}

// A desk answers questions at one node. Two at once do no harm: the ledger's write decides.
type desk struct {
	Config
	ctx  context.Context
	site piece.Site

	mu     sync.Mutex
	queues map[piece.ID]*queue
}

// A queue has the askers of one question. All who come during a listing share the next.
type queue struct {
	// Tickets begin at random, so that one from another lead or process is not honoured.
	first, issued, served int64
	answer                Answer // for the tickets that are served
	doing                 string
	needed                bool     // some ticket that is not served yet is not for a listing ahead
	skip                  []string // what all of those tickets let a listing pass over
	unlisted              bool     // there is such a ticket, for which no listing has begun
	ended                 chan struct{}
	askedAt               time.Time
	known                 *memory // only for the listing that is running
}

// A memory is what one listing leaves for the next at the same node. To lose it costs only time.
type memory struct {
	logs  growingFiles
	aside setAside
}

// Serve offers a node's part in listings, until the context ends.
func Serve(ctx context.Context, config Config) {
	d := &desk{Config: config, ctx: ctx, site: config.Mesh.Self().Site(), queues: map[piece.ID]*queue{}}
	mesh.Serve(d.Mesh, listMethod, d.answer)
	mesh.Serve(d.Mesh, readMethod, d.read)
	mesh.Serve(d.Mesh, holdMethod, d.hold)
}

var errOtherSite = errors.New("only a site's own nodes may have its files read")

func (d *desk) answer(ctx context.Context, question *Question) (*Answer, error) {
	if question.New != nil && mesh.Caller(ctx).Site() != d.site {
		return nil, errOtherSite
	}
	q, ticket := d.join(*question)
	for limit := time.After(answerWithin); ; {
		d.mu.Lock()
		now := *q
		d.mu.Unlock()
		if now.served >= ticket {
			return &now.answer, nil
		}
		select {
		case <-now.ended:
		case <-limit:
			if now.answer.Why != "" && now.answer.Why != errLeftToJobs.Error() {
				now.doing += " (its last try failed: " + now.answer.Why + ")"
			}
			return &Answer{Ticket: ticket, Why: now.doing}, nil
		}
	}
}

func (d *desk) join(question Question) (*queue, int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.queues, func(_ piece.ID, q *queue) bool { return q.served == q.issued && time.Since(q.askedAt) > forgetAfter })
	// Two nodes that each believe that they lead must not wait in each other's queue.
	key := piece.Name(strings.ToLower(question.Table), question.New, question.Append, question.Deputed)
	q := d.queues[key]
	if q == nil {
		first := rand.Int64N(1 << 62)
		q = &queue{first: first, issued: first, served: first, ended: make(chan struct{}), known: &memory{logs: growingFiles{}}}
		d.queues[key] = q
	}
	if q.askedAt = time.Now(); q.first < question.Ticket && question.Ticket <= q.issued {
		return q, question.Ticket
	}
	if q.needed = q.needed || !question.Ahead; q.unlisted {
		question.Skip = slices.DeleteFunc(q.skip, func(folder string) bool { return !slices.Contains(question.Skip, folder) })
	}
	q.skip, q.unlisted = question.Skip, true
	if q.issued++; q.issued == q.served+1 {
		go d.serve(q, question)
	}
	return q, q.issued
}

// serve lists until every ticket has had a listing that began after it was issued.
func (d *desk) serve(q *queue, question Question) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for q.served < q.issued {
		upTo := q.issued
		q.doing, question.Ahead, q.needed = "reading the ledger", !q.needed, false
		question.Skip, q.skip, q.unlisted = q.skip, nil, false
		d.mu.Unlock()
		answer := d.listAnywhere(question, q.known, func(doing string) {
			d.mu.Lock()
			defer d.mu.Unlock()
			q.doing = doing
		})
		d.mu.Lock()
		close(q.ended)
		q.served, q.answer, q.ended = upTo, answer, make(chan struct{})
	}
}

// A refusal is a fault of the files or of the request.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func isRefusal(err error) bool {
	class := kernel.ClassOf(err)
	return errors.As(err, new(refusal)) || errors.Is(err, origin.ErrRefused) || errors.Is(err, core.ErrInvalid) ||
		errors.Is(err, core.ErrForged) || errors.Is(err, splitlist.ErrMalformed) ||
		class == kernel.Input || class == kernel.Query || class == kernel.Memory
}
