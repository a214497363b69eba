package load

// This file shares a load's work between the site's nodes and the loader (journal/spread-loads.md).
//
// A node is only ever a faster way to the answer that the loader would get by itself. It reads a file only if it sees the
// loader's stamp on it, and converts it only if it has the hash that the site was offered. Whatever nodes cannot
// do, the loader does. So an error about a file always comes from the loader's own reading, with its own path.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"braid/api"
	"braid/client"
	"braid/internal/base/fileformat"
	"braid/internal/source/origin"
)

const (
	// nodesTried is how many nodes fail at one task before the loader does it.
	nodesTried = 3
	// restAfterFailure keeps a broken node, which fails at once, from taking and failing every task.
	restAfterFailure = 30 * time.Second
	// While a site chooses a new lead, all its nodes fail. So once they have worked, a node's first few rests are brief, and the loader waits for those.
	briefRest, briefRests = 3 * time.Second, 3
	// A node that is alive is given this long for a task, which allows for a queue of jobs' tasks and for
	// compressed text. One that is dead or paused, or whose mount hangs, is noticed much sooner.
	leastPatience, patiencePerMB = 5 * time.Minute, time.Second
)

// A worker is a node or, without a name, the loader itself.
type worker struct {
	node        string
	slots, busy int
	restsUntil  time.Time
	failures    int // in a row
}

// A crew is the workers of one command.
type crew struct {
	client *client.Client
	self   *worker
	nodes  []*worker

	mu        sync.Mutex
	freed     chan struct{} // closed and replaced whenever a slot comes free
	next      int           // where the search for a node begins, so that equals take turns
	trouble   string        // the first that a node had
	hasWorked bool          // some node has done a task
	retaken   bool          // the loader did a task because nodes could not
}

// newCrew stamps the sources that nodes may read. It leaves the nodes out if together they offer fewer slots than the loader has.
func newCrew(ctx context.Context, c *client.Client, sources []*source, ownSlots int) (*crew, error) {
	// Hashing and uploading need no slot, so the loader keeps more tasks under way than it has slots.
	cr := &crew{client: c, self: &worker{slots: max(4, runtime.GOMAXPROCS(0))}, freed: make(chan struct{})}
	readers, err := c.Readers(ctx)
	if err != nil || len(readers.Nodes)*int(readers.SlotsEach) < ownSlots {
		return cr, err
	}
	shared := slices.DeleteFunc(slices.Clone(sources), func(s *source) bool { return !s.isShared(readers.Folders) })
	if len(shared) > 0 {
		for _, node := range readers.Nodes {
			cr.nodes = append(cr.nodes, &worker{node: node, slots: int(readers.SlotsEach)})
		}
		cr.next = rand.IntN(len(cr.nodes)) // or every small load would go to the same node
	}
	return cr, inParallel(ctx, stampsAtOnce, shared, func(_ context.Context, s *source) error {
		_ = s.takeStamp() // without one the loader reads the file itself, and says why it cannot
		return nil
	})
}

// slots is how many tasks keep all the workers busy.
func (c *crew) slots() int {
	slots := c.self.slots
	for _, w := range c.nodes {
		slots += w.slots
	}
	return slots
}

// isShared reports whether a source lies in one of the folders, under a name that a node will accept and that gives the same format.
func (s *source) isShared(folders []string) bool {
	return origin.InAny(s.real, folders) && fileformat.Suffix(s.real) == fileformat.Suffix(s.path) && !IsHiddenFile(filepath.Base(s.real)) && utf8.ValidString(s.real)
}

func (s *source) takeStamp() error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	s.stamp, err = origin.Stamp(file)
	return err
}

// A task is work on some files that either a node or the loader can do.
type task struct {
	sources []*source
	// request lacks only the node and the files, and accept takes the answer.
	request *api.ReadFilesRequest
	accept  func(*api.ReadFilesResponse) error
	local   func(context.Context) error
}

// do has one node after another try a task, and then the loader.
func (c *crew) do(ctx context.Context, t task) error {
	// Only this process knows what the earlier lines of a follower's copy have shown.
	shared := !slices.ContainsFunc(t.sources, func(s *source) bool { return s.stamp == "" || s.original.Path != "" })
	var tried []*worker
	for malformed := false; ; {
		w, err := c.take(ctx, shared && !malformed && len(tried) < nodesTried, tried)
		if err != nil {
			return err
		}
		if w == c.self {
			if shared && !malformed {
				c.mu.Lock()
				c.retaken = true
				c.mu.Unlock()
			}
			defer c.release(w, "")
			return t.local(ctx)
		}
		res, err := c.ask(ctx, w.node, t)
		if c.release(w, res.GetTrouble()); err != nil {
			return err
		}
		if malformed = res.Malformed; !malformed && res.Trouble == "" {
			return t.accept(res)
		}
		tried = append(tried, w)
	}
}

func (c *crew) ask(ctx context.Context, node string, t task) (*api.ReadFilesResponse, error) {
	patience := leastPatience
	t.request.Node, t.request.Files = node, nil
	for _, s := range t.sources {
		t.request.Files = append(t.request.Files, &api.SharedFile{Path: s.real, Partition: s.partition, Size: s.info.Size(), Stamp: s.stamp, Hash: s.hash, Name: s.trueName(), LinesBefore: s.original.LinesBefore})
		patience += time.Duration(s.info.Size()>>20) * patiencePerMB
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	res, err := c.client.ReadFiles(asking, t.request)
	if err != nil && asking.Err() != nil && ctx.Err() == nil {
		return &api.ReadFilesResponse{Trouble: fmt.Sprint("it had not finished after ", patience)}, nil
	}
	return res, err
}

// take waits for a slot: a node's, if that is wanted and some node is neither tried nor resting, and else the loader's.
func (c *crew) take(ctx context.Context, wantNode bool, tried []*worker) (*worker, error) {
	for {
		c.mu.Lock()
		w, freed := c.self, c.freed
		if wantNode {
			w = c.leastBusy(tried)
		}
		var rested <-chan time.Time
		if wantNode && w == c.self && slices.ContainsFunc(c.nodes, func(n *worker) bool { return c.restsBriefly(n) && !slices.Contains(tried, n) }) {
			rested = time.After(briefRest / 10)
		} else if w.busy < w.slots {
			w.busy, c.next = w.busy+1, c.next+1
			c.mu.Unlock()
			return w, nil
		}
		c.mu.Unlock()
		select {
		case <-freed:
		case <-rested:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *crew) restsBriefly(w *worker) bool { return c.hasWorked && w.failures <= briefRests }

func (c *crew) leastBusy(tried []*worker) *worker {
	best, now := c.self, time.Now()
	for i := range c.nodes {
		w := c.nodes[(c.next+i)%len(c.nodes)]
		if !now.Before(w.restsUntil) && !slices.Contains(tried, w) && (best == c.self || w.busy < best.busy) {
			best = w
		}
	}
	return best
}

func (c *crew) release(w *worker, trouble string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.busy--; trouble == "" {
		w.failures, c.hasWorked = 0, c.hasWorked || w != c.self
	} else {
		rest := restAfterFailure
		if w.failures++; c.restsBriefly(w) {
			rest = briefRest
		}
		if w.restsUntil = time.Now().Add(rest); c.trouble == "" {
			c.trouble = fmt.Sprintf("node %s could not read files for this load: %s", w.node, trouble)
		}
	}
	close(c.freed)
	c.freed = make(chan struct{})
}

// notes tells of a node's failure, which cost only time, but may be a wrong mount that will cost it every night.
func (c *crew) notes() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.trouble == "":
		return nil
	case !c.retaken:
		return []string{c.trouble + "; other nodes did"}
	}
	return []string{c.trouble + "; some were read by this command itself, which is slower"}
}
