// Package survey finds out how the cluster is, for the dashboard, the metrics
// and the doctor. It changes nothing.
//
// Any node can take a Picture. It puts one question to each site's lead, which
// asks its own nodes and sums up, so what crosses a link grows with the jobs
// that run and the nodes in trouble, and not with the cluster. Nothing is asked
// until someone looks, and all who look at one node share the answers.
// Each is given only what the context's user may see.
package survey

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/run/driver"
	"braid/internal/run/site"
	"braid/internal/run/wan"
	"braid/internal/storage/keep"
)

// How old an answer may be before it is asked for again.
const (
	liveFor    = 1500 * time.Millisecond
	seatsFor   = 10 * time.Second
	checkupFor = time.Minute // every node is asked
)

// night is for how long a job that has ended stays in the picture.
const night = 24 * time.Hour

// Config is what a node lends to its surveyor.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	// Data is a folder on the disk that the node fills.
	Data   string
	Links  func() map[piece.Site]wan.LinkStats
	Totals func() site.Totals
	Docket func() map[tabledb.JobID]driver.Brief
	Seats  func(context.Context) []voter.Standing
	// LogHealth is voter.SiteLog.Health.
	LogHealth func(context.Context) (_ []voter.Standing, growing bool)
	// LostSigners lists the nodes with the authority's key if all of them have been removed. It may be nil.
	LostSigners func(context.Context) []piece.Node
	// Lapsed lists the nodes whose expired certificates this one refuses to renew. It may be nil.
	Lapsed func() []piece.Node
	// Stock counts each owner's files at the site, if this node leads.
	Stock func() (files map[piece.Owner]int, version uint64)
	// Programs says that its configuration allows programs.
	Programs bool
	// NoPrograms says why this node cannot run the programs that its configuration allows.
	NoPrograms string
	Machine    Machine
}

// A Surveyor is safe for concurrent use.
type Surveyor struct {
	Config
	history  memo[history]
	seats    memo[[]voter.Standing]
	stranded memo[Stranded]
	thin     memo[Thin]
	named    memo[Successes]
	usage    memo[keep.LedgerUsage]
	backup   memo[keep.NewestBackup]
	ahead    memo[Ahead]
	reports  memos[piece.Site, report]
	checkups memos[piece.Node, Checkup] // by lead, since one that has been replaced finds all its nodes silent
	runs     memos[runKey, Run]
}

// New answers other nodes' surveyors from now on.
func New(c Config) *Surveyor {
	s := &Surveyor{Config: c}
	mesh.Serve(c.Mesh, vitalsMethod, func(context.Context, *struct{}) (*Vitals, error) { return new(s.Vitals()), nil })
	mesh.Serve(c.Mesh, reportMethod, s.report)
	mesh.Serve(c.Mesh, checkupMethod, s.checkup)
	mesh.Serve(c.Mesh, wallsMethod, func(ctx context.Context, _ *struct{}) (*[]piece.Node, error) { return new(c.Mesh.Walled(ctx)), nil })
	mesh.Serve(c.Mesh, runMethod, s.answerRun)
	return s
}

// A Picture is the cluster as one node sees it.
type Picture struct {
	Node  piece.Node `json:"node"`
	Now   time.Time  `json:"now"`
	Sites []Site     `json:"sites"`
	Links []Link     `json:"links"`
	// Jobs are those that are open or ended in the last day, the oldest first.
	Jobs     []Job    `json:"jobs"`
	Seats    []Seat   `json:"seats"`
	Forecast Forecast `json:"forecast"`
	Tonight  Tonight  `json:"tonight"`
	// Mismatched nodes have another version than this one, and Versions says which each has.
	Mismatched []piece.Node    `json:"mismatched"`
	Versions   []mesh.Mismatch `json:"-"`
	// Ledger is zero if no member has answered.
	Ledger keep.LedgerUsage  `json:"ledger"`
	Backup keep.NewestBackup `json:"backup,omitzero"`
	// Unread says why the list of jobs may be out of date.
	Unread    string    `json:"unread"`
	Thin      Thin      `json:"thin"`
	Stranded  Stranded  `json:"-"`
	Successes Successes `json:"-"`
	// Undeclared is set only by Examine, since it takes a look at every table.
	Undeclared Undeclared `json:"-"`
	// Keys has findings on copies by key, by table. It is set only by Examine too.
	Keys map[string][]Finding `json:"-"`
	// LostSigners and Lapsed are set only by Examine too.
	LostSigners, Lapsed []piece.Node `json:"-"`
}

// Thin is the outputs that are at one live site or none, and should be at two.
type Thin struct {
	keep.Exposure
	// Outputs counts them, and Newest names the last few.
	Outputs int
	Newest  []string
}

// A Site that is Dark did not answer, and is shown as it last did.
type Site struct {
	Name piece.Site `json:"name"`
	Dark bool       `json:"dark"`
	// Nodes counts them whether they are up or not. It is known of a dark site too.
	Nodes int `json:"nodes"`
	// Leaving says that it is being drained.
	Leaving bool `json:"-"`
	Census
	Checkup Checkup `json:"-"`
}

// A Link is one direction between two sites. Rates are in bytes a second.
type Link struct {
	From piece.Site `json:"from"`
	To   piece.Site `json:"to"`
	Rate int64      `json:"rate"` // what it gives when it is full; 0 until that is known
	Flow int64      `json:"flow"` // what it carries now
	// Backlog is the bytes that are queued for it, or that jobs plan for it.
	Backlog int64   `json:"backlog"`
	RTT     float64 `json:"rtt"` // in seconds
	Down    bool    `json:"down"`
}

// A Job is one line of the night.
type Job struct {
	ID        tabledb.JobID `json:"id"`
	Name      string        `json:"name"`
	User      string        `json:"user"`
	State     ledger.State  `json:"state"`
	Driver    piece.Site    `json:"driver"`
	Submitted time.Time     `json:"submitted"`
	Deadline  time.Time     `json:"deadline,omitzero"`
	Ended     time.Time     `json:"ended,omitzero"`
	Expected  time.Time     `json:"expected,omitzero"`
	Done      float64       `json:"done"`
	// Late is the seconds by which an open job is expected to miss its deadline.
	Late float64 `json:"late"`
	// Held says that it cannot go on until what the Note names is back.
	Held bool `json:"held"`
	// ForDisk says that it is held for want of disk space.
	ForDisk bool `json:"for_disk"`
	// Stalled says that it holds slots without progress, and Blocked that it waits for such slots.
	Stalled bool `json:"stalled"`
	Blocked bool `json:"blocked"`
	// Note is one sentence on what it waits for, or on why it failed.
	Note string `json:"note"`
	// Partial says what input it runs without, if any.
	Partial string `json:"partial,omitempty"`
	// Warnings are those of `braid status`, such as of rows that it may lack.
	Warnings []string `json:"warnings,omitempty"`
	// Dropped says that it has finished, and has no output now.
	Dropped bool `json:"dropped,omitempty"`
	// Listed is its Name, or that of the table which it makes or writes to. A compaction has none.
	Listed string `json:"listed"`
	// heldBy is set if the Note is that of a job which it waits for.
	heldBy tabledb.JobID
}

// A Seat is one member of the ledger.
type Seat struct {
	Node    piece.Node `json:"node"`
	Votes   bool       `json:"votes"`
	Serving bool       `json:"serving"`
	Phase   string     `json:"phase"`
	// Leaving says that its node or its site is being drained.
	Leaving bool `json:"leaving,omitempty"`
}

// Look is for those who look again and again. It goes by recent answers, and
// does not wait for a slow one if it has the one before.
func (s *Surveyor) Look(ctx context.Context) Picture {
	p, past := s.picture(ctx, ages{liveFor, seatsFor, checkupFor})
	return s.redact(ctx, p, past)
}

// Examine asks everything afresh, and waits.
func (s *Surveyor) Examine(ctx context.Context) Picture {
	p, past := s.picture(ctx, ages{})
	p.Undeclared, p.Keys = findUndeclared(ctx, s.Ledger), findKeys(ctx, s.Ledger.Local())
	if s.Lapsed != nil {
		p.Lapsed = s.Lapsed()
	}
	if s.LostSigners != nil && p.Unread == "" {
		p.LostSigners = s.LostSigners(ctx)
	}
	return s.redact(ctx, p, past)
}

// Foresee gives a picture of just the sites, links, jobs and forecast. It asks each site's lead afresh, and waits.
func (s *Surveyor) Foresee(ctx context.Context) Picture {
	names := s.Mesh.Sites()
	p := Picture{Node: s.Mesh.Self(), Sites: make([]Site, len(names))}
	reports := make([]report, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() { p.Sites[i], reports[i] = s.askSite(ctx, name, 0) })
	}
	past, err := s.history.get(ctx, 0, s.readHistory)
	if asking.Wait(); err != nil {
		p.Unread = err.Error()
	}
	p.addNight(past, reports)
	return s.redact(ctx, p, past)
}

func (s *Surveyor) askSite(ctx context.Context, name piece.Site, maxAge time.Duration) (Site, report) {
	r, err := s.reports.of(name).get(ctx, maxAge, askLead[report](s, name, reportMethod))
	site := Site{Name: name, Dark: err != nil, Leaving: s.Mesh.SiteStanding(name) != mesh.Serving, Census: r.Census}
	if site.Nodes = site.Up + len(site.Absent); site.Dark {
		site.Nodes = max(1, mesh.NodesAt(s.Mesh, name))
	}
	return site, r
}

func (p *Picture) addNight(past history, reports []report) {
	p.Now = time.Now()
	p.addLinks(reports)
	p.addJobs(past, reports)
	p.addForecast(past, reports)
	p.addTonight(past)
}

// ages say how old each kind of answer in a picture may be.
type ages struct{ live, seats, checkup time.Duration }

func (s *Surveyor) picture(ctx context.Context, oldest ages) (Picture, history) {
	names := s.Mesh.Sites()
	p := Picture{Node: s.Mesh.Self(), Sites: make([]Site, len(names))}
	reports := make([]report, len(names))
	var asking sync.WaitGroup
	for i, name := range names {
		asking.Go(func() {
			if p.Sites[i], reports[i] = s.askSite(ctx, name, oldest.live); !p.Sites[i].Dark {
				p.Sites[i].Checkup = s.checkupOf(ctx, name, p.Sites[i].Lead, oldest.checkup)
			}
		})
	}
	asking.Go(func() { p.Seats = s.listSeats(ctx, oldest.seats) })
	asking.Go(func() {
		p.Ledger, _ = s.usage.get(ctx, oldest.seats, func(ctx context.Context, _ keep.LedgerUsage) (keep.LedgerUsage, error) {
			return keep.ReadLedgerUsage(ctx, s.Ledger) // Unread tells of a failure
		})
	})
	asking.Go(func() { p.Backup, _ = s.backup.get(ctx, oldest.seats, s.readBackup) }) // likewise
	past, err := s.history.get(ctx, oldest.live, s.readHistory)
	if asking.Wait(); err != nil {
		p.Unread = err.Error()
	}
	removed := func(d mesh.StatusChange) bool {
		return d.Standing == mesh.Removed && string(piece.Node(d.Name).Site()) == d.Name
	}
	dark := p.dark()
	if p.Thin, err = s.thin.get(ctx, oldest.seats, func(ctx context.Context, _ Thin) (Thin, error) { return s.findThin(ctx, dark) }); err != nil {
		p.Unread = cmp.Or(p.Unread, err.Error())
	}
	if slices.ContainsFunc(s.Mesh.StatusChanges(), removed) {
		p.Stranded, _ = s.stranded.get(ctx, oldest.checkup, s.findStranded) // Unread tells of a failure
	}
	p.Successes, _ = s.named.get(ctx, oldest.seats, func(ctx context.Context, _ Successes) (Successes, error) {
		return findSuccesses(ctx, s.Ledger.Local()) // Unread tells of a failure
	})
	p.Tonight.Ahead, _ = s.ahead.get(ctx, oldest.checkup, s.readAhead) // likewise
	p.addMismatches(s.Mesh.Versions().Mismatched())
	p.addNight(past, reports)
	return p, past
}

// addMismatches leaves out the nodes that have answered. They have been upgraded since, which a node that has not met them again cannot know.
func (p *Picture) addMismatches(own []mesh.Mismatch) {
	p.Versions = own
	for _, site := range p.Sites {
		p.Versions = mesh.MergeMismatches(p.Versions, site.Checkup.Mismatched)
	}
	for _, site := range p.Sites {
		p.Versions = slices.DeleteFunc(p.Versions, func(m mesh.Mismatch) bool { return slices.Contains(site.Checkup.Answered, m.Node) })
	}
	for _, m := range p.Versions {
		p.Mismatched = append(p.Mismatched, m.Node)
	}
}

func (p Picture) dark() (names []piece.Site) {
	for _, site := range p.Sites {
		if site.Dark {
			names = append(names, site.Name)
		}
	}
	return names
}

func (p *Picture) addLinks(reports []report) {
	planned := map[[2]piece.Site]int64{}
	for i, r := range reports {
		for _, unsent := range r.Unsent {
			if !p.Sites[i].Dark {
				planned[unsent.Link] += unsent.Bytes
			}
		}
	}
	for i, from := range p.Sites {
		for _, to := range p.Sites {
			if from.Name == to.Name {
				continue
			}
			told := reports[i].Links[to.Name]
			link := Link{From: from.Name, To: to.Name, Rate: told.Rate, RTT: told.RTT.Seconds(), Down: told.Down || from.Dark || to.Dark}
			if !link.Down {
				link.Flow, link.Backlog = told.Flow, max(told.Queued, planned[[2]piece.Site{from.Name, to.Name}])
			}
			p.Links = append(p.Links, link)
		}
	}
}

func (p *Picture) addJobs(past history, reports []report) {
	records := slices.SortedFunc(maps.Values(past.jobs), func(a, b ledger.Job) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, r := range records {
		if r = r.Reported(); r.State.Ended() && p.Now.Sub(r.Ended) > night {
			continue
		}
		j := Job{ID: r.ID, Name: r.Name, User: r.User, State: r.State, Driver: r.Driver, Submitted: r.Now, Deadline: r.Deadline, Ended: r.Ended, Note: r.Reason}
		j.Dropped, j.Warnings = r.Output.Dropped != "", r.Warnings
		if !r.Does(ledger.Compact) {
			j.Listed = r.ListedName()
		}
		for _, s := range r.Partial {
			j.Partial = strings.TrimPrefix(j.Partial+"; "+s.Why, "; ")
		}
		if !r.State.Ended() {
			b := brief{Held: true, Note: "its driver's site " + string(r.Driver) + " is dark, and another has yet to take over"}
			if i := slices.IndexFunc(p.Sites, func(s Site) bool { return s.Name == r.Driver && !s.Dark }); i >= 0 {
				b = reports[i].Jobs[r.ID]
				b.Note = cmp.Or(b.Note, "it waits for its driver: "+string(r.Driver)+" has yet to take it up, or has just ended it")
			}
			j.Done, j.Held, j.Note, j.Late = float64(b.Percent)/100, b.Held, b.Note, r.Late(p.Now, b.Left).Seconds()
			j.Stalled, j.Blocked, j.ForDisk = b.Stalled, b.Blocked, b.ForDisk
			if b.Left > 0 && !b.Held {
				j.Expected = p.Now.Add(b.Left)
			}
		}
		p.Jobs = append(p.Jobs, j)
	}
}

// A history is the ledger's recent jobs up to a revision. It is never changed.
type history struct {
	jobs     map[tabledb.JobID]ledger.Job
	revision int64
}

// readHistory reads only what is new, since the nearest voter may be over a link.
func (s *Surveyor) readHistory(ctx context.Context, old history) (history, error) {
	changed, revision, err := s.Ledger.Local().RecentJobs(ctx, time.Now().Add(-night), old.revision)
	if err != nil || len(changed) == 0 {
		return old, err
	}
	now := history{map[tabledb.JobID]ledger.Job{}, revision}
	maps.Copy(now.jobs, old.jobs)
	for _, j := range changed {
		now.jobs[j.ID] = j
	}
	maps.DeleteFunc(now.jobs, func(_ tabledb.JobID, j ledger.Job) bool { return j.State.Ended() && time.Since(j.Ended) > night })
	return now, nil
}

func (s *Surveyor) listSeats(ctx context.Context, maxAge time.Duration) (seats []Seat) {
	last, _ := s.seats.last()
	if ailing := slices.DeleteFunc(slices.Clone(last), func(m voter.Standing) bool { return m.Phase == voter.Serving }); 2*len(ailing) >= len(last) {
		maxAge = min(maxAge, liveFor) // a lost quorum is too alarming to show for long after it is back
	}
	standings, _ := s.seats.get(ctx, maxAge, func(ctx context.Context, _ []voter.Standing) ([]voter.Standing, error) { return s.Seats(ctx), nil })
	for _, m := range standings {
		seats = append(seats, Seat{m.Node, !m.Learner, m.Phase == voter.Serving, m.Phase.String(), s.Mesh.Standing(m.Node) != mesh.Serving})
	}
	return seats
}

func (s *Surveyor) findThin(ctx context.Context, dark []piece.Site) (thin Thin, err error) {
	outage, err := keep.ReadOutage(ctx, s.Mesh, s.Ledger, dark)
	if err != nil {
		return thin, err
	}
	kept, err := s.Ledger.Local().KeptJobs(ctx)
	now := time.Now()
	for _, j := range slices.Backward(kept) {
		if !outage.Add(&thin.Exposure, j, now) {
			continue
		}
		if thin.Outputs++; thin.Outputs <= jobsNamed {
			thin.Newest = append(thin.Newest, cmp.Or(j.Name, string(j.ID)))
		}
	}
	return thin, err
}

// Bulletins describes each site as drivers hear of it. One that does not answer has an empty one.
func (s *Surveyor) Bulletins(ctx context.Context) map[piece.Site]order.Bulletin {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	names, bulletins := s.Mesh.Sites(), map[piece.Site]order.Bulletin{}
	for i, view := range askEach(names, func(name piece.Site) (site.View, error) { return site.Overview(ctx, s.Mesh, name) }) {
		bulletins[names[i]] = order.Bulletin{Slots: censusOf(view).Slots, Links: view.Links}
	}
	return bulletins
}
