package survey

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/run/site"
	"braid/internal/run/wan"
	"braid/internal/storage/keep"
	"braid/internal/storage/store"
)

const (
	vitalsMethod  = "survey.Vitals"
	checkupMethod = "survey.Checkup"
	wallsMethod   = "survey.Walls"

	// clockLimit is the difference that shows in deadlines and on the timeline.
	clockLimit = 2 * time.Second
	// A disk is low with less than this share of it free.
	lowDisk = 0.05
)

// Vitals are what a node knows of itself.
type Vitals struct {
	Node piece.Node
	// Clock is in Unix nanoseconds.
	Clock      int64
	Free, Size int64 // of its disk
	Expires    time.Time
	Links      map[piece.Site]wan.LinkStats
	// Totals are for its own metrics, and are not sent to other nodes.
	Totals site.Totals `cbor:"-"`
	// Mismatched are the nodes that it has lately found to have another version.
	Mismatched []mesh.Mismatch
	// ShutIn says that it has lost its way to another site, and so acts as a private node.
	ShutIn bool
	// Programs says that its configuration allows programs.
	Programs bool
	// NoPrograms says why it cannot run the programs that its configuration allows.
	NoPrograms string
	Machine    Machine

	// ahead is how far its clock is at least from the asker's.
	ahead time.Duration
}

// Vitals asks nobody.
func (s *Surveyor) Vitals() Vitals {
	v := Vitals{Node: s.Mesh.Self(), Expires: s.Mesh.Identity().Certificate().Leaf.NotAfter, Links: s.Links(), Totals: s.Totals(), Mismatched: s.Mesh.Versions().Mismatched(), ShutIn: s.Mesh.ShutIn()}
	v.Programs, v.NoPrograms, v.Machine = s.Programs, s.NoPrograms, s.Machine
	var disk syscall.Statfs_t
	if syscall.Statfs(s.Data, &disk) == nil {
		v.Free, v.Size = int64(disk.Bavail)*int64(disk.Bsize), store.Usable(disk)
	}
	v.Clock = time.Now().UnixNano()
	return v
}

func (s *Surveyor) vitalsOf(ctx context.Context, node piece.Node) (Vitals, error) {
	asked := time.Now()
	v, err := mesh.Call[struct{}, Vitals](ctx, s.Mesh, node, vitalsMethod, &struct{}{})
	if err != nil {
		return Vitals{}, err
	}
	v.ahead = offset(asked, time.Unix(0, v.Clock), time.Now())
	return *v, nil
}

// offset is the least error of a clock that was read between two moments. So a
// slow answer never passes for a wrong clock.
func offset(asked, read, answered time.Time) time.Duration {
	return min(0, read.Sub(asked)) + max(0, read.Sub(answered))
}

// A Checkup is what is learned by asking every node of a site.
type Checkup struct {
	// Failure says why there is nothing else.
	Failure string
	// Silent nodes are connected to their lead, but did not answer it. The rest have Answered.
	Silent, Answered []piece.Node
	// Aside says why each of the absent nodes that still run stands aside.
	Aside map[piece.Node]string
	// Mismatched are the nodes, of any site, that its own have found to have another version.
	Mismatched []mesh.Mismatch
	// Walls lists, for each of its gateways and each node that has ceased to be one for that reason, those of other sites that it cannot connect to.
	Walls map[piece.Node][]piece.Node
	// Ahead is how far the lead's clock is from the asker's, and Clocks lists the
	// nodes whose clocks are far from the lead's.
	Ahead  time.Duration
	Clocks map[piece.Node]time.Duration
	Low    []piece.Node // on disk space
	// Programs says that some node allows programs, and ProgramsOff lists those that do not.
	Programs    bool
	ProgramsOff []piece.Node
	// NoPrograms lists, by reason, the nodes that allow programs and cannot run them.
	NoPrograms map[string][]piece.Node
	Machines   Machines
	// Room is the free share of the fullest disk.
	Room float64
	// Expires is when the first certificate does, which is Expiring's.
	Expires  time.Time
	Expiring piece.Node
	// Lacks counts the parts of outputs that the site should hold and does not.
	Lacks int
	// BackupLacks counts those that only the newest backup names. They are not repaired.
	BackupLacks int
	// Auditing says that the lead has yet to go through all files, or its keeper all outputs, since a node came or went. Short is its latest count of those on too few nodes.
	Auditing bool
	Short    int
	// Lost counts, by table, the splits that no live node has. Uncounted says why that is not known.
	Lost      map[string]int
	Uncounted string
	// Forged says that it is because of a load that the site did not sign.
	Forged bool
	// Log has the members of the site's log. LogGrows says that one more node is about to get a vote.
	Log      []voter.Standing
	LogGrows bool
	// Unpublished tells of the loads that only the log has.
	Unpublished Unpublished
}

func (s *Surveyor) checkupOf(ctx context.Context, name piece.Site, lead piece.Node, maxAge time.Duration) Checkup {
	m := s.checkups.of(lead)
	if last, _ := m.last(); last.Failure+last.Uncounted != "" || last.Auditing || last.logAils() || last.Short+last.Lacks+last.BackupLacks+len(last.Lost)+len(last.Silent)+len(last.Walls)+len(last.Aside)+len(last.Mismatched) > 0 {
		maxAge = min(maxAge, seatsFor) // such things pass, and should not be shown for long after
	}
	c, _ := m.get(ctx, maxAge, func(ctx context.Context, last Checkup) (Checkup, error) {
		c, err := askLead[Checkup](s, name, checkupMethod)(ctx, last)
		if lead, _ := s.Mesh.Lead(name); err == nil {
			var v Vitals
			v, err = s.vitalsOf(ctx, lead)
			c.Ahead = v.ahead
		}
		if err != nil {
			c = Checkup{Failure: err.Error()}
		}
		return c, nil
	})
	return c
}

func (s *Surveyor) checkup(ctx context.Context, _ *struct{}) (*Checkup, error) {
	here := s.Mesh.Self().Site()
	view, err := site.Overview(ctx, s.Mesh, here)
	if err != nil {
		return nil, err
	}
	c := &Checkup{Room: 1, Clocks: map[piece.Node]time.Duration{}, NoPrograms: map[string][]piece.Node{}}
	ctx, cancel := context.WithTimeout(ctx, askLimit*2/3)
	defer cancel()
	counted := make(chan error)
	go func() {
		var err error
		c.Lost, err = s.countLost(ctx, here)
		counted <- err
	}()
	walls := make(chan map[piece.Node][]piece.Node)
	go func() { walls <- s.findWalls(ctx, s.Mesh.Gateways(here)) }()
	aside := make(chan map[piece.Node]string)
	go func() { aside <- s.findAside(ctx, view.Absent) }()
	log := make(chan []voter.Standing)
	go func() {
		members, growing := s.LogHealth(ctx)
		c.LogGrows, c.Unpublished = growing, s.countUnpublished(ctx)
		log <- members
	}()
	var nodes []piece.Node
	for _, n := range view.Nodes {
		nodes = append(nodes, n.Node)
	}
	var shutIn []piece.Node
	for i, v := range askEach(nodes, func(n piece.Node) (Vitals, error) { return s.vitalsOf(ctx, n) }) {
		if c.add(nodes[i], v); v.ShutIn {
			shutIn = append(shutIn, nodes[i])
		}
	}
	more := s.findWalls(ctx, shutIn)
	c.Walls, c.Aside, c.Log = <-walls, <-aside, <-log
	maps.Copy(c.Walls, more)
	c.Mismatched = mesh.MergeMismatches(c.Mismatched, s.Mesh.Versions().Mismatched()) // findAside has just called every absent node
	// A node that came back with an empty disk shows no loss until the audits have ended, which at a small site is soon.
	audited := !view.Auditing
	for view.Auditing && ctxtime.Sleep(ctx, auditPoll) {
		if later, err := site.Overview(ctx, s.Mesh, here); err == nil {
			view = later
		}
	}
	lacks := s.awaitLacks(ctx, here)
	c.Auditing, c.Short, c.Lacks = view.Auditing || lacks.Counting, view.Short, lacks.Files
	if err = <-counted; err == nil && !audited && !c.Auditing && len(c.Lost) == 0 { // it went by counts from before the audit
		c.Lost, err = s.countLost(ctx, here)
	}
	if stock, version := s.Stock(); err == nil && version != 0 && !c.Auditing {
		c.BackupLacks, err = ledger.BackupsOf(s.Ledger.Local()).LostHere(ctx, stock)
	}
	if err != nil {
		c.Uncounted, c.Forged = err.Error(), errors.Is(err, core.ErrForged)
	}
	return c, nil
}

// awaitLacks asks this site's keeper once even if the context has ended, and again for as long as it is counting.
func (s *Surveyor) awaitLacks(ctx context.Context, here piece.Site) keep.Shortage {
	for lacks := (keep.Shortage{Counting: true}); ; {
		asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), askLimit/6)
		later, err := keep.Missing(asking, s.Mesh, here)
		if cancel(); err == nil {
			lacks = later
		}
		if !lacks.Counting || !ctxtime.Sleep(ctx, auditPoll) {
			return lacks
		}
	}
}

const auditPoll = 200 * time.Millisecond

// findWalls finds firewalls that the nodes' configurations do not know of.
func (s *Surveyor) findWalls(ctx context.Context, gateways []piece.Node) map[piece.Node][]piece.Node {
	walls := map[piece.Node][]piece.Node{}
	for i, walled := range askEach(gateways, func(n piece.Node) (*[]piece.Node, error) {
		return mesh.Call[struct{}, []piece.Node](ctx, s.Mesh, n, wallsMethod, &struct{}{})
	}) {
		if walled != nil && len(*walled) > 0 {
			walls[gateways[i]] = *walled
		}
	}
	return walls
}

// asideLimit is short, since most absent nodes are dead and many of those never answer.
const asideLimit = time.Second

func (s *Surveyor) findAside(ctx context.Context, absent []piece.Node) map[piece.Node]string {
	ctx, cancel := context.WithTimeout(ctx, asideLimit)
	defer cancel()
	aside := map[piece.Node]string{}
	for i, why := range askEach(absent, func(n piece.Node) (string, error) { return s.Mesh.WhyAside(ctx, n), nil }) {
		if why != "" {
			aside[absent[i]] = why
		}
	}
	return aside
}

func (c *Checkup) add(node piece.Node, v Vitals) {
	if v.Node == "" {
		c.Silent = append(c.Silent, node)
		return
	}
	c.Answered = append(c.Answered, node)
	c.Machines.add(node, v.Machine)
	c.Mismatched = mesh.MergeMismatches(c.Mismatched, v.Mismatched)
	if v.ahead.Abs() > clockLimit {
		c.Clocks[node] = v.ahead
	}
	if c.Programs = c.Programs || v.Programs; !v.Programs {
		c.ProgramsOff = append(c.ProgramsOff, node)
	}
	if v.NoPrograms != "" {
		c.NoPrograms[v.NoPrograms] = append(c.NoPrograms[v.NoPrograms], node)
	}
	room := float64(v.Free) / float64(cmp.Or(v.Size, 1))
	if c.Room = min(c.Room, room); room < lowDisk {
		c.Low = append(c.Low, node)
	}
	if c.Expiring == "" || v.Expires.Before(c.Expires) {
		c.Expiring, c.Expires = node, v.Expires
	}
}

// newestLoads is how many of each table's loads have their files looked for whatever the lead's counts say. Those are some seconds old.
const newestLoads = 64

// countLost goes by the ledger, since a lead knows only of files that some node has. It does not
// read the lists of older loads of which the site has just as many files as it should.
func (s *Surveyor) countLost(ctx context.Context, here piece.Site) (map[string]int, error) {
	tables, err := s.Ledger.Local().Tables(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the tables: %w", err)
	}
	lost := map[string]int{}
	stock, _ := s.Stock()
	for _, table := range tables {
		var doubted []tabledb.Load
		for _, load := range slices.Backward(table.Loads) {
			if load.Site == here && (len(doubted) < newestLoads || stock[load.ID] != load.FilesAt(here)) {
				doubted = append(doubted, load)
			}
		}
		held, err := s.Ledger.Lists().AllStored(ctx, doubted)
		if err != nil {
			return nil, fmt.Errorf("list the splits of %s: %w", table.Name, err)
		}
		files := map[piece.Owner][]piece.Hash{}
		for i, load := range doubted {
			if held[i].IsLost { // then no job can read any of them
				lost[table.Name] += max(load.Sum().Splits, 1)
			}
			for _, split := range held[i].Splits {
				files[load.ID] = append(files[load.ID], split.Hash)
			}
			for _, file := range held[i].Lists {
				files[load.ID] = append(files[load.ID], file.Hash)
			}
		}
		holders, err := site.LocateOwned(ctx, s.Mesh, here, files)
		if err != nil {
			return nil, err
		}
		for _, hashes := range files {
			for _, hash := range hashes {
				if len(holders[hash]) == 0 {
					lost[table.Name]++
				}
			}
		}
	}
	return lost, nil
}
