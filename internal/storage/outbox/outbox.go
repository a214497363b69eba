// Package outbox keeps loaders' notices on a site's own disks while the ledger is out of reach.
//
// A site that is cut off can still take a loader's command, and that command can fail. Its files are owed all the same.
// So the node that is told of it syncs the notice on three nodes, like a split, and each of those writes it to the
// ledger as soon as it can. The ledger takes a notice any number of times, in any order.
//
// Whoever is about to rely on a site owing nothing, as a job or a seal does, calls Flush first.
package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/codec"
	"braid/internal/base/look"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	keepMethod, listMethod, siteMethod = "outbox.Keep", "outbox.List", "outbox.Site"

	copies = 3
	// callLimit is ample for a node of the same site. One that takes longer is paused, or its disk hangs.
	callLimit = 4 * time.Second
	// recordLimit allows for a notice of half a million files, which is compared with the table's.
	recordLimit = time.Minute
	// RetryEvery is how often a notice is offered to the ledger, and so how often it is worth asking for one.
	RetryEvery = 250 * time.Millisecond
	// recentFor is longer than a busy ledger keeps a notice waiting. One that is kept for longer has met an outage.
	recentFor = 10 * time.Second
	// restartWithin is how long nodes that may have all the copies of a notice are waited for, as after a power cut.
	restartWithin = 30 * time.Second
	// mostPendingNotices is half an hour of 400 shippers that fail every minute. It keeps a loader in a loop from filling the node's disk.
	mostPendingNotices = 40_000
	// batchesAtOnce clears a thousand tables' notices in about half a minute at 240 ms.
	batchesAtOnce = 32
	// batchBytes, of notices' files, keeps a write to what the slowest link carries well within a try.
	batchBytes = 1 << 20
)

// pendingNoticeVersion is that of the format of a notice's file (docs/formats.md).
const pendingNoticeVersion = 1

// A PendingNotice is a notice, with the user who sent it.
type PendingNotice struct {
	tabledb.Notice
	User          string `cbor:"User"`
	Administrator bool   `cbor:"Administrator"`

	// path is where this node has it, and size is that file's.
	path string
	size int
	// stored is when this run of the node got it, if it did.
	stored time.Time
}

// A backlog lists the tables for which notices are kept, in lower case.
type backlog struct {
	Tables []string
	// Due has the least tabledb.Notice.Due of each table's notices.
	Due map[string]int64
}

// now is the notice as it is at present.
func (l PendingNotice) now() PendingNotice {
	l.Recent = time.Since(l.stored) < recentFor
	return l
}

// fileName is that of the notice's file, if it has one yet.
func (l PendingNotice) fileName() string {
	if l.path != "" {
		return filepath.Base(l.path)
	}
	return fmt.Sprintf("%s.%d", l.Announcement, l.Stage)
}

// A Refusal says that the ledger will never take a notice.
type Refusal struct{ Err error }

func (r Refusal) Error() string { return r.Err.Error() }

// An Outbox is one node's.
type Outbox struct {
	// CallLimit is how long another node of the site may take to answer. Set it before the outbox is used, if at all.
	CallLimit time.Duration

	mesh   *mesh.Mesh
	dir    string
	record func(context.Context, []PendingNotice) error
	opened time.Time
	// delivering has a token for each batch that is being written to the ledger.
	delivering chan struct{}
	pointers   pointers

	mu             sync.Mutex
	pendingNotices map[string]PendingNotice // by fileName
	// scarce has, by fileName, the nodes that keep each notice which this one could not give all its copies.
	scarce map[string][]piece.Node
	// delivered has the tables, in lower case, of which this run of the node has delivered a notice.
	delivered map[string]bool
	// caughtUp says that this node has lost no undelivered notice with an earlier disk. Until then, seenEmpty has the nodes that kept none when asked.
	caughtUp  bool
	seenEmpty map[piece.Node]bool
	// found is what the last survey found, even if it was not complete.
	found backlog

	// One survey of the site's nodes runs at a time, and answers all who asked before it began.
	surveying sync.Mutex
	surveyed  time.Time
	survey    backlog
	surveyErr error
}

// Open reads the notices that an earlier run of the node has left in a folder. It fails if one cannot be read,
// since the node would then say that its site owes nothing.
func Open(m *mesh.Mesh, dir string) (*Outbox, error) {
	o := &Outbox{CallLimit: callLimit, mesh: m, dir: dir, delivering: make(chan struct{}, batchesAtOnce), pendingNotices: map[string]PendingNotice{}}
	o.opened, o.scarce, o.delivered = time.Now(), map[string][]piece.Node{}, map[string]bool{}
	o.seenEmpty = map[piece.Node]bool{}
	o.caughtUp, _ = look.Exists(filepath.Join(dir, caughtUpFile)) // in doubt, it catches up again
	paths, err := look.List(dir, "load-*")
	if err := cmp.Or(err, o.pointers.read(dir)); err != nil {
		return nil, fmt.Errorf("list the loaders' notices: %w", err)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read a loader's notice: %w; start the node again or, if that file is lost for good, delete it and repeat the site's failed loads", err)
		}
		if pendingNotice, err := decode(content); err != nil {
			slog.Warn("a loader's notice is damaged, and is left to its other copies", "path", path, "err", err)
		} else {
			pendingNotice.path, pendingNotice.size = path, len(content)
			o.pendingNotices[pendingNotice.fileName()] = pendingNotice
		}
	}
	return o, nil
}

func checksum(body []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) }

func decode(content []byte) (pendingNotice PendingNotice, err error) {
	sum, body, _ := strings.Cut(string(content), "\n")
	if sum != checksum([]byte(body)) {
		return pendingNotice, errors.New("it fails its checksum")
	}
	return pendingNotice, codec.Canonical.UnmarshalStored("a loader's notice", pendingNoticeVersion, []byte(body), &pendingNotice)
}

// Serve answers other nodes, and says how notices of one table and one user are written to the ledger, all or none. It must come before Run.
func (o *Outbox) Serve(record func(context.Context, []PendingNotice) error) {
	o.record = record
	mesh.Serve(o.mesh, keepMethod, func(ctx context.Context, pendingNotice *PendingNotice) (*bool, error) {
		if site := o.mesh.Self().Site(); mesh.Caller(ctx).Site() != site || pendingNotice.Loader.Site() != site || !tabledb.IsRunOf(pendingNotice.Announcement, pendingNotice.Table) {
			return nil, fmt.Errorf("that is no notice of a load at site %s", site)
		}
		return new(true), o.store(*pendingNotice)
	})
	mesh.Serve(o.mesh, pointMethod, o.acceptPointer)
	// An earlier release takes both of these arguments for true.
	mesh.Serve(o.mesh, listMethod, func(_ context.Context, withPointers *bool) (*backlog, error) {
		if !*withPointers {
			return new(o.ownBacklog()), nil
		}
		return new(o.backlog()), nil
	})
	mesh.Serve(o.mesh, siteMethod, func(_ context.Context, complete *bool) (*backlog, error) {
		if !*complete {
			o.mu.Lock()
			defer o.mu.Unlock()
			return new(o.found), nil
		}
		kept, err := o.siteBacklog()
		return &kept, err
	})
}

// Keep syncs a notice on three of the site's nodes, or on as many as can take it. Run makes up the rest when it can.
func (o *Outbox) Keep(ctx context.Context, pendingNotice PendingNotice) error {
	pendingNotice.Delayed = true
	if keepers, err := o.copyOut(ctx, pendingNotice, nil); len(keepers) == 0 {
		return fmt.Errorf("the ledger is out of reach, and no node can note the load meanwhile: %w", err)
	} else if len(keepers) == copies {
		o.point(ctx, pointer{keepers, strings.ToLower(pendingNotice.Table)})
	}
	return nil
}

// IsScarce reports whether this node keeps a notice that lacks copies since nodes are out of reach, or whose copies may all be on
// the smaller side of a cut. The site's other nodes do without those answers, so they may say that it keeps nothing.
func (o *Outbox) IsScarce(pendingNotice PendingNotice) bool {
	live, away := len(o.mesh.Live()), len(o.mesh.Away())
	o.mu.Lock()
	defer o.mu.Unlock()
	_, kept := o.pendingNotices[pendingNotice.fileName()]
	keepers, scarce := o.scarce[pendingNotice.fileName()]
	return kept && (away >= live || scarce && len(keepers) < live+away)
}

// copyOut adds live nodes to those that keep a notice, this one first. It also gives the last failure.
func (o *Outbox) copyOut(ctx context.Context, pendingNotice PendingNotice, keepers []piece.Node) (_ []piece.Node, failure error) {
	for _, node := range nextKeepers(o.mesh.Self(), o.mesh.Roster()) {
		if len(keepers) == copies || slices.Contains(keepers, node) {
			continue
		}
		if _, err := call[PendingNotice, bool](ctx, o, node, keepMethod, &pendingNotice); err != nil {
			failure = err
		} else {
			keepers = append(slices.Clip(keepers), node)
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.scarce, pendingNotice.fileName())
	if _, kept := o.pendingNotices[pendingNotice.fileName()]; kept && len(keepers) < copies {
		o.scarce[pendingNotice.fileName()] = keepers
	}
	return keepers, failure
}

// spread copies notices to nodes that were down, or not yet known to be up, when they were kept. Otherwise a site
// whose nodes restart one after another would say that it keeps nothing while the only keeper is down.
func (o *Outbox) spread(ctx context.Context) {
	for pause(ctx) {
		o.mu.Lock()
		scarce := maps.Clone(o.scarce)
		o.mu.Unlock()
		for name, keepers := range scarce {
			o.mu.Lock()
			pendingNotice, kept := o.pendingNotices[name]
			o.mu.Unlock()
			if kept {
				_, _ = o.copyOut(ctx, pendingNotice, keepers) // the next round tries again
			}
		}
	}
}

func call[Req, Res any](ctx context.Context, o *Outbox, node piece.Node, method string, req *Req) (*Res, error) {
	ctx, cancel := context.WithTimeout(ctx, o.CallLimit)
	defer cancel()
	ctx, stop := o.mesh.WhileAlive(ctx, node)
	defer stop()
	return mesh.Call[Req, Res](ctx, o.mesh, node, method, req)
}

func (o *Outbox) store(pendingNotice PendingNotice) error {
	body, err := codec.Canonical.Marshal(pendingNotice)
	if err != nil {
		return err
	}
	o.mu.Lock()
	kept := len(o.pendingNotices)
	o.mu.Unlock()
	if kept >= mostPendingNotices {
		return fmt.Errorf("%s already keeps too many notices of loads; bring the ledger back in reach", o.mesh.Self())
	}
	pendingNotice.path, pendingNotice.size = filepath.Join(o.dir, pendingNotice.fileName()), len(body)
	if err := pki.WriteSecret(pendingNotice.path, append([]byte(checksum(body)+"\n"), body...)); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, known := o.pendingNotices[pendingNotice.fileName()]; !known {
		pendingNotice.stored = time.Now()
	}
	o.pendingNotices[pendingNotice.fileName()] = pendingNotice
	return nil
}

func (o *Outbox) backlog() backlog {
	kept := o.pointers.stranded(o.mesh)
	kept.add(o.ownBacklog())
	return kept
}

// ownBacklog leaves out the notices that this node only points to.
func (o *Outbox) ownBacklog() backlog {
	o.mu.Lock()
	defer o.mu.Unlock()
	due := map[string]int64{}
	for _, pendingNotice := range o.pendingNotices {
		table, own := strings.ToLower(pendingNotice.Table), pendingNotice.now().Due()
		if least, known := due[table]; !known || own < least {
			due[table] = own
		}
	}
	return backlog{slices.Collect(maps.Keys(due)), due}
}

func (b *backlog) add(other backlog) {
	due := map[string]int64{}
	for _, each := range []backlog{*b, other} {
		for _, table := range each.Tables {
			if least, known := due[table]; !known || each.Due[table] < least {
				due[table] = each.Due[table]
			}
		}
	}
	*b = backlog{slices.Sorted(maps.Keys(due)), due}
}

// siteBacklog is that of all the site's live nodes.
func (o *Outbox) siteBacklog() (backlog, error) {
	asked := time.Now()
	o.surveying.Lock()
	defer o.surveying.Unlock()
	if !o.surveyed.After(asked) {
		o.surveyed = time.Now()
		o.survey, o.surveyErr = o.askNodes()
	}
	return o.survey, o.surveyErr
}

// askNodes can do without the answers of fewer nodes than a notice has copies. But a node that has just started was down, so at a
// small site another may have the only copy. It waits for those that it has not seen go down, which may be up or about to be.
func (o *Outbox) askNodes() (backlog, error) {
	var mu sync.Mutex
	var asking errgroup.Group
	away := o.mesh.Away() // before Live, so that a node which comes up meanwhile is in one of the two
	kept, live, answered := o.backlog(), o.mesh.Live(), 1
	var silent []piece.Node
	for _, node := range slices.DeleteFunc(live, func(node piece.Node) bool { return node == o.mesh.Self() }) {
		asking.Go(func() error {
			theirs, err := call[bool, backlog](context.Background(), o, node, listMethod, new(true))
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent = append(silent, node)
				return err
			}
			kept.add(*theirs)
			answered++
			return nil
		})
	}
	_ = asking.Wait() // they are counted
	o.mu.Lock()
	o.found = kept
	o.mu.Unlock()
	maps.Copy(away, o.mesh.Away())
	for node, length := range away {
		if length < restartWithin && !slices.Contains(silent, node) && node != o.mesh.Self() {
			silent = append(silent, node)
		}
	}
	if len(silent) >= copies {
		return backlog{}, fmt.Errorf("%d of its nodes have just stopped answering", len(silent))
	}
	if unseen := slices.DeleteFunc(silent, o.mesh.WentDown); len(unseen) > 0 && answered < copies && time.Since(o.opened) < restartWithin {
		return backlog{}, fmt.Errorf("%s has just started, and waits up to %v to hear from %s", o.mesh.Self(), restartWithin, unseen[0])
	}
	return kept, nil
}
