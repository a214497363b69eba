package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"braid/api"
	"braid/client"
	"braid/internal/base/ddl"
	"braid/internal/base/look"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// jobsShown is how many jobs of a night show their progress at once.
const jobsShown = 10

// A night is a folder of jobs that are submitted together.
type night struct {
	*session
	retry, wait bool
	entries     []*entry // by name
	live        display
	shown       chan struct{}

	mu    sync.Mutex
	ended int
	bad   int
	lines map[*entry]string
}

// An entry is one file of a night.
type entry struct {
	// file is the file's name, without .sql. In a backfill, date goes before it in messages.
	file, date string
	req        *api.SubmitRequest
	// statement is nil for a query. A file that could not be read mayBeStatement all the same.
	statement      *ddl.Statement
	mayBeStatement bool
	// turn is what the cluster is told of a statement if the whole folder is refused, so that the next night knows of that.
	turn *api.Deferral
	// definitions are those that its names may stand for, as ddl.Key.Unique has them.
	definitions []string
	// It reads the outputs of some jobs, and comes after others. It is submitted after those of the dayBefore.
	reads, after, dayBefore []*entry
	// readsItself says that it reads its own last output.
	readsItself bool
	chain       chain
	// unlinked is set if no node could say what the job reads.
	unlinked error
	// malformed says why the cluster could not parse it.
	malformed string
	// submitted is closed once id is set, or never will be.
	submitted   chan struct{}
	id          string
	unconfirmed *api.Job // set if only one of two sites had its record
	refused     bool
	err         error
}

// submitNight submits each job as soon as those that it reads have ids. The
// cluster does the waiting, so the night goes on if this command stops. One bad
// job holds up only those that read it.
func (s *session) submitNight(ctx context.Context, flags *jobFlags, wait bool, read func(*jobFlags) ([]*entry, error)) error {
	n := &night{session: s, retry: flags.retry, wait: wait, shown: make(chan struct{}, jobsShown), lines: map[*entry]string{}}
	dates, err := flags.byDate()
	if err != nil {
		return err
	}
	var before []*entry
	for _, flags := range dates {
		entries, err := read(flags)
		if err == nil && len(dates) > 1 && len(entries)*len(dates) > mostBackfilled {
			err = usageError("that range makes %d jobs, and the limit is %d; submit it in parts", len(entries)*len(dates), mostBackfilled)
		} else if err == nil {
			err = n.arrange(ctx, entries)
		}
		if err != nil {
			return err
		}
		followDay(entries, before)
		n.entries, before = append(n.entries, entries...), entries
	}
	var all sync.WaitGroup
	for _, e := range n.entries {
		all.Go(func() { n.run(ctx, e) })
	}
	all.Wait()
	n.live.show("")
	if i := slices.IndexFunc(n.entries, func(e *entry) bool { return e.err != nil }); i >= 0 {
		bad := exitError{exitCode(n.entries[i].err), fmt.Errorf("%d of %s did not finish", n.bad, count(len(n.entries), "job"))}
		return cmp.Or(ctx.Err(), error(bad))
	}
	if i := slices.IndexFunc(n.entries, func(e *entry) bool { return e.unconfirmed != nil }); i >= 0 && !wait {
		return n.confirm(ctx, n.entries[i].req, n.entries[i].unconfirmed) // which confirms them all
	}
	return nil
}

// arrange finds the order of one date's jobs.
func (n *night) arrange(ctx context.Context, entries []*entry) error {
	if err := n.link(ctx, entries); err != nil {
		return err
	}
	if i := slices.IndexFunc(entries, func(e *entry) bool { return e.unlinked != nil }); i >= 0 && hasStatement(entries) {
		return entries[i].unlinked // without which the others' order is not known
	}
	err := cmp.Or(refuseNamesakes(entries), refuseUnreadable(entries), orderStatements(entries), refuseCircles(entries, nil, map[*entry]bool{}))
	if err != nil {
		n.recordRefusal(ctx, entries, err)
		return err
	}
	markChain(entries)
	deferStatements(entries)
	return nil
}

// refuseUnusedParams may show that the file which took tonight's date has left the folder, so that its readers would get an earlier night's rows.
func refuseUnusedParams(dir string, files []os.DirEntry, given params) error {
	used := map[string]bool{}
	for _, file := range files {
		if isJobFile(file.Name()) {
			sql, err := os.ReadFile(filepath.Join(dir, file.Name()))
			if err != nil { // it may use them all, and fails its own readers
				return nil
			}
			_, _ = sqltext.Bind(string(sql), func(name string) (string, error) { used[name] = true; return "", nil }) // which has no errors of its own
		}
	}
	for _, pair := range given {
		if name, _, _ := strings.Cut(pair, "="); !used[name] {
			return usageError("no query in %s uses $%s; put back the file that is missing, or leave out that --param", dir, name)
		}
	}
	return nil
}

func isJobFile(name string) bool {
	_, isSQL := jobNameOf(name)
	return isSQL && !strings.HasPrefix(name, ".")
}

func readNight(dir string, flags *jobFlags) (entries []*entry, err error) {
	if flags.name != "" {
		return nil, usageError("--name cannot be used with a folder, whose jobs take their files' names")
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	unused := refuseUnusedParams(dir, files, flags.params)
	for _, file := range files {
		if below, _ := look.List(filepath.Join(dir, file.Name()), "*.sql"); len(below) > 0 && !strings.HasPrefix(file.Name(), ".") {
			fmt.Fprintf(os.Stderr, "braid: warning: folders within %s are not searched, so %s is not submitted\n", dir, below[0])
		}
		if !isJobFile(file.Name()) {
			continue
		}
		entries = append(entries, readEntry(filepath.Join(dir, file.Name()), flags, unused))
		if e := entries[len(entries)-1]; e.req.RequestId != "" {
			e.req.RequestId += "/" + e.file
		}
	}
	if len(entries) == 0 {
		return nil, usageError("there are no .sql files in %s", dir)
	}
	return entries, nil
}

// readEntry makes a job that will be refused, if its file cannot be read. A query's own error costs only its job, and those that read it.
func readEntry(arg string, flags *jobFlags, refusal error) *entry {
	e := &entry{submitted: make(chan struct{})}
	sql, name, unread := readQuery(arg)
	req, err := flags.withParams(sql, name)
	if err = cmp.Or(unread, err, refusal); err != nil {
		statement, malformed := ddl.Parse(sql)
		req, e.mayBeStatement = flags.refused(name, err), statement != nil || malformed != nil
	}
	if flags.date != "" {
		e.date = flags.date + " "
	}
	e.req, e.file = req, cmp.Or(req.Name, "SQL")
	e.asStatement()
	e.turn = turnOf(e.file, sql, flags.searchPath)
	return e
}

// link finds which jobs read which, so that each reads this night's run of the other and not
// whichever is newest. Only the cluster can tell, since a job may read another through a view or a macro.
//
// A query that the cluster refuses is left without links. Its submission will be refused too: for
// the same reason or, if a view has changed in between, because it reads one of SubmittedWith.
func (n *night) link(ctx context.Context, entries []*entry) error {
	byName := map[string]*entry{}
	var all []string
	for _, e := range entries {
		if byName[syntax.Fold(e.req.Name)] = e; e.req.Name != "" && utf8.ValidString(e.req.Name) {
			all = append(all, e.req.Name)
		}
	}
	var asking sync.WaitGroup
	for _, e := range entries {
		e.req.SubmittedWith = all
		asking.Go(func() {
			read, err := client.MayRead(ctx, n.Client, e.req.Sql, e.req.SearchPath)
			if err != nil && exitCode(err) == exitUnavailable {
				e.unlinked = err
			} else if err != nil {
				e.malformed = message(err)
			}
			e.definitions = read.GetDefinitions()
			for _, name := range read.GetNames() {
				if other := byName[name]; other == e { // its own name means its last run
					e.readsItself = true
				} else if other != nil {
					e.reads = append(e.reads, other)
				}
			}
		})
	}
	asking.Wait()
	return ctx.Err()
}

// recordRefusal tells the cluster that the whole folder was refused, so that its names do not go on giving last night's rows.
func (n *night) recordRefusal(ctx context.Context, entries []*entry, refusal error) {
	var telling sync.WaitGroup
	for _, e := range entries {
		e.req.ClientRefusal = strings.ToValidUTF8(refusal.Error(), "?")
		tell := func() { _, _ = n.Submit(ctx, e.req) } // which can only repeat the error
		if e.req.Deferral = e.turn; e.turn != nil {
			tell() // their turns go by their files' names
		} else {
			telling.Go(tell)
		}
	}
	telling.Wait()
}

func refuseNamesakes(entries []*entry) error {
	for i, e := range entries {
		if first := slices.IndexFunc(entries, func(other *entry) bool { return syntax.Fold(other.file) == syntax.Fold(e.file) }); first != i {
			return usageError("%s.sql would run under the same name as %s, since names ignore case; remove or rename one", e.file, entries[first].file)
		}
	}
	return nil
}

func refuseCircles(entries []*entry, path []string, clear map[*entry]bool) error {
	for _, e := range entries {
		if i := slices.Index(path, e.file); i >= 0 {
			return usageError("these jobs wait for each other: %s reads %s", strings.Join(path[i:], " reads "), e.file)
		}
		if !clear[e] {
			if err := refuseCircles(slices.Concat(e.reads, e.after), append(path, e.file), clear); err != nil {
				return err
			}
			clear[e] = true
		}
	}
	return nil
}

func (n *night) run(ctx context.Context, e *entry) {
	job, err := n.start(ctx, e)
	if err == nil && n.wait {
		if job, err = n.await(ctx, e); err == nil {
			e.err = outcome(job)
		}
	}
	if err != nil {
		job, e.err = &api.Job{Id: e.id, Name: e.file, State: api.State_FAILED, Reason: message(err)}, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ended++; e.err != nil {
		n.bad++
	}
	delete(n.lines, e)
	n.live.show("")
	switch {
	case ctx.Err() != nil:
	case err != nil:
		e.err = errors.Join(e.err, n.say(job, "%s%s: %s", e.date, job.Name, job.Reason))
	default:
		e.err = errors.Join(e.err, n.say(job, "%s", e.headline(&api.JobStatus{Job: job})))
		warnOfInput(job)
	}
	n.draw()
}

func (e *entry) headline(status *api.JobStatus) string {
	if e.statement != nil {
		return e.date + e.file + ": " + headline(status)
	}
	return e.date + headline(status)
}

func (n *night) start(ctx context.Context, e *entry) (*api.Job, error) {
	defer close(e.submitted)
	if e.unlinked != nil {
		return nil, e.unlinked
	}
	if err := e.awaitEarlier(); err != nil {
		return nil, err
	}
	isLastDate := e.date == n.entries[len(n.entries)-1].date // the others lose their names to it
	job, err := n.submit(ctx, e.req, n.retry, n.wait && isLastDate, e.chain)
	e.id, e.refused = job.GetId(), err != nil && exitCode(err) != exitUnavailable
	if job.GetUnconfirmed() {
		e.unconfirmed = job
	}
	return job, err
}

// await waits for a job, and shows its progress whenever the display has room.
func (n *night) await(ctx context.Context, e *entry) (*api.Job, error) {
	var showing sync.WaitGroup
	defer showing.Wait()
	open, stop := context.WithCancel(ctx)
	defer stop()
	if isTerminal(os.Stderr) {
		showing.Go(func() { n.watch(open, e) })
	}
	return n.Wait(ctx, e.id, nil)
}

func (n *night) watch(ctx context.Context, e *entry) {
	select {
	case <-ctx.Done():
		return
	case n.shown <- struct{}{}:
		defer func() { <-n.shown }()
	}
	_, _ = n.Wait(ctx, e.id, func(status *api.JobStatus) { // await reports any error
		n.mu.Lock()
		defer n.mu.Unlock()
		n.lines[e] = "  " + e.headline(status) + "\n"
		n.draw()
	})
}

func (n *night) draw() {
	text := fmt.Sprintf("%s %d of %s ended, %d badly\n", bar(n.ended, len(n.entries)), n.ended, count(len(n.entries), "job"), n.bad)
	for _, e := range slices.SortedFunc(maps.Keys(n.lines), func(a, b *entry) int { return cmp.Compare(a.file, b.file) }) {
		text += n.lines[e]
	}
	n.live.show(text)
}
