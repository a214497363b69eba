package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/storage/keep"
)

// A Level says how bad a finding is.
type Level string

// With a Warning braid works but has less to spare. With a Failure something does not work.
const (
	OK      Level = "ok"
	Warning Level = "warning"
	Failure Level = "failure"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	Level  Level  `json:"level"`
	Text   string `json:"text"`
	Advice string `json:"advice"`
}

// expiryWarning is long after a certificate should have renewed itself.
const expiryWarning = 30 * 24 * time.Hour

// A tell records one thing that is wrong.
type tell func(level Level, advice, format string, args ...any)

// Findings has all that is wrong, and one line for each check that found nothing.
func (p Picture) Findings() (all []Finding) {
	for _, check := range []struct {
		name string
		run  func(tell) (fine string)
	}{
		{"reach", p.checkReach}, {"quorum", p.checkQuorum}, {"ledger", p.checkLedger}, {"loads", p.checkLoads},
		{"copies", p.checkCopies}, {"disks", p.checkDisks},
		{"machines", p.checkMachines}, {"clocks", p.checkClocks}, {"certificates", p.checkCertificates}, {"jobs", p.checkJobs},
	} {
		before := len(all)
		fine := check.run(func(level Level, advice, format string, args ...any) {
			all = append(all, Finding{check.name, level, fmt.Sprintf(format, args...), advice})
		})
		if len(all) == before {
			all = append(all, Finding{Check: check.name, Level: OK, Text: fine})
		}
	}
	for _, table := range slices.Sorted(maps.Keys(p.Keys)) {
		all = append(all, p.Keys[table]...)
	}
	return all
}

func (p Picture) lit() []Site {
	return slices.DeleteFunc(slices.Clone(p.Sites), func(s Site) bool { return s.Dark })
}

func (p Picture) checkReach(tell tell) string {
	dark, up := p.dark(), 0
	p.tellMismatches(tell)
	tellDark(p, tell)
	tellProgramsOff(p, tell)
	for _, s := range p.lit() {
		up += s.Up
		down := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Absent, s.Checkup.Silent)))), func(n piece.Node) bool {
			return slices.Contains(p.Mismatched, n) || s.Checkup.Aside[n] != ""
		})
		for _, n := range slices.Sorted(maps.Keys(s.Checkup.Aside)) {
			tell(Warning, "it returns by itself once it is well, and has deleted nothing", "%s stands aside, since %s", n, s.Checkup.Aside[n])
		}
		for _, why := range slices.Sorted(maps.Keys(s.Checkup.NoPrograms)) {
			tell(Failure, "mend that and restart the node, or turn `programs` off on all nodes", "programs fail at %s: %s", few(s.Checkup.NoPrograms[why]), why)
		}
		if len(down) > 0 {
			tell(Warning, "start braid there, and read its log; for a machine that is gone for good, `braid remove --force NODE`", "%s down at %s: %s", some(len(down), "node is", "nodes are"), s.Name, few(down))
		}
		if s.Checkup.Failure != "" {
			tell(Warning, "try again; a site that is choosing a new lead takes a few seconds", "the nodes of %s could not be checked: %s", s.Name, s.Checkup.Failure)
		}
	}
	var cut []string
	for _, l := range p.Links {
		if l.Down && !slices.Contains(dark, l.From) && !slices.Contains(dark, l.To) {
			cut = append(cut, fmt.Sprintf("%s to %s", l.From, l.To))
		}
	}
	if len(cut) > 0 {
		tell(Warning, "check routes and firewalls between those sites' gateways; meanwhile their traffic goes through other sites", "%s down: %s", some(len(cut), "link is", "links are"), few(cut))
	}
	if node, others := p.mostWalled(); node != "" {
		tell(Warning, "open the port between them; if it is meant to be closed, set `private: true` at that node and restart it", "%s is a gateway, but there is no connection between it and %s", node, few(others))
	}
	return fmt.Sprintf("all up: %s at %s, and %s", some(up, "node", "nodes"), some(len(p.Sites), "site", "sites"), some(len(p.Links), "link", "links"))
}

// tellProgramsOff names the nodes that allow no programs, if others do.
func tellProgramsOff(p Picture, tell tell) {
	var off []piece.Node
	for _, s := range p.lit() {
		off = append(off, s.Checkup.ProgramsOff...)
	}
	if slices.Sort(off); len(off) > 0 && slices.ContainsFunc(p.lit(), func(s Site) bool { return s.Checkup.Programs }) {
		tell(Warning, "set `programs: true` there and restart, or turn `programs` off on all nodes", "programs fail at %s: only other nodes allow them", few(off))
	}
}

// mostWalled blames the gateway that has a part in the most failed connections.
func (p Picture) mostWalled() (node piece.Node, others []piece.Node) {
	apart := map[piece.Node][]piece.Node{}
	for _, s := range p.lit() {
		for from, walled := range s.Checkup.Walls {
			for _, to := range walled {
				if !slices.Contains(p.dark(), to.Site()) && !slices.Contains(p.Mismatched, to) {
					apart[from], apart[to] = append(apart[from], to), append(apart[to], from)
				}
			}
		}
	}
	for _, each := range slices.Sorted(maps.Keys(apart)) {
		if len(apart[each]) > len(others) {
			node, others = each, apart[each]
		}
	}
	slices.Sort(others)
	return node, slices.Compact(others)
}

// Quorum counts the ledger's voters, and those of them that serve.
func (p Picture) Quorum() (voters, serving int) {
	for _, seat := range p.Seats {
		if seat.Votes {
			if voters++; seat.Serving {
				serving++
			}
		}
	}
	return voters, serving
}

// decisiveSite names one that has half of the ledger's votes or more, if any has.
func (p Picture) decisiveSite() piece.Site {
	voters, _ := p.Quorum()
	votes := map[piece.Site]int{}
	for _, seat := range p.Seats {
		if seat.Votes {
			if votes[seat.Node.Site()]++; 2*votes[seat.Node.Site()] >= voters {
				return seat.Node.Site()
			}
		}
	}
	return ""
}

func (p Picture) checkQuorum(tell tell) string {
	const seatingAdvice = "braid gives the other sites their members, as after a restore or when a site has joined: ask again in a minute, and restart no voter until then; " +
		"if this lasts, read the voters' logs"
	voters, serving := p.Quorum()
	decisive, inService := p.decisiveSite(), len(slices.DeleteFunc(slices.Clone(p.Sites), func(s Site) bool { return s.Leaving }))
	spare := serving - (voters/2 + 1)
	var ailing []string
	due := 0 // the learners that could be given a vote
	for _, seat := range p.Seats {
		if !seat.Votes && !seat.Leaving {
			due++
		}
		if !seat.Serving && slices.Contains(p.Mismatched, seat.Node) {
			ailing = append(ailing, fmt.Sprintf("%s runs another version", seat.Node))
		} else if !seat.Serving {
			ailing = append(ailing, fmt.Sprintf("%s is %s", seat.Node, seat.Phase))
		}
	}
	switch {
	case spare < 0:
		tell(Failure, unlessMismatched(len(p.Mismatched) > 0, "bring those nodes back; if their disks are lost, see docs/backup.md on restoring"),
			"the ledger has no quorum, so no job can begin or end: %d of %d voters serve; %s", serving, voters, few(ailing))
	case len(ailing) > 0:
		tell(Warning, "bring those nodes back, and restart no other voter meanwhile; a site with a live node replaces its own", "the ledger can lose %s: %s", some(spare, "more voter", "more voters"), few(ailing))
	case voters%2 == 0 && due > 0, voters == 1 && due >= 2:
		tell(Warning, "ask again in a few seconds, and restart no voter until then", "the ledger is changing its voters: it has %d, and a learner is due to vote", voters)
	case inService >= 3 && decisive != "":
		tell(Warning, seatingAdvice, "the ledger would stop without site %s, which has at least half of the votes", decisive)
	case inService >= 2 && len(p.Seats) == 1:
		tell(Warning, seatingAdvice, "the ledger has only one member, %s, and the other sites have no copy of it yet", p.Seats[0].Node)
	case p.Unread != "":
		tell(Failure, "read this node's log, and try another node", "%s cannot read the ledger: %s", p.Node, p.Unread)
	}
	for _, s := range p.lit() {
		s.tellLog(tell)
	}
	return fmt.Sprintf("%d of %d voters of the ledger serve, and it can lose %d; each site in reach has its log", serving, voters, spare)
}

func (p Picture) checkLedger(tell tell) string {
	switch {
	case p.Ledger.Quota == 0:
		return "the ledger's size is not known, as no member answered" // the check of the quorum says why
	case p.Ledger.Full():
		tell(Failure, keep.LedgerRemedy, "the ledger is full, and takes no new job or load: it holds %v", p.Ledger)
	case p.Ledger.NearlyFull():
		tell(Warning, keep.LedgerRemedy, "the ledger is nearly full: it holds %v, above which it takes no new job or load", p.Ledger)
	}
	for _, s := range p.lit() {
		if s.Checkup.BackupLacks > 0 {
			tell(Warning, newBackup, "site %s has lost files that only the newest backup names: %d", s.Name, s.Checkup.BackupLacks)
		}
	}
	return fmt.Sprint("the ledger holds ", p.Ledger, checkBackup(p.Backup, p.Now, tell))
}

func (p Picture) checkCopies(tell tell) string {
	p.Stranded.tell(tell)
	if p.Thin.Exposed() {
		state, next := p.Thin.Describe(p.Now)
		tell(Warning, next+"; `braid status JOB` tells of one output", "%s short of copies: %s; the newest: %s",
			some(p.Thin.Outputs, "output is", "outputs are"), state, strings.Join(p.Thin.Newest, ", "))
	}
	for _, s := range p.lit() {
		for _, table := range slices.Sorted(maps.Keys(s.Checkup.Lost)) {
			advice := fmt.Sprintf("bring the site's nodes back; if their disks are lost, `braid loads %s --lost` lists the loads: heal them by loading "+
				"their files again at %s. If those are gone, it prints a command for each lost partition, such as "+
				"`braid drop --table %[1]s --load LOAD --partition PARTITION`; only a table without partitions takes `braid drop --table %[1]s --load LOAD`", table, s.Name)
			tell(Failure, unlessMismatched(p.hasMismatchAt(s.Name), advice), "no live node has %s of table %s at %s, or the list that names them", some(s.Checkup.Lost[table], "split", "splits"), table, s.Name)
		}
		if short := max(s.Short, s.Checkup.Short); short > 0 {
			tell(Warning, "braid is copying them, or waits for a node that is down for `braid policy`'s absent-node time; if this lasts, free some disk or bring nodes back",
				"too few nodes have %s at %s", some(short, "file", "files"), s.Name)
		} else if s.Checkup.Auditing {
			tell(Warning, "ask again in a minute, and replace no disk until then", "%s is still counting its files' copies, since a node came or went", s.Name)
		}
		if s.Checkup.Lacks > 0 {
			advice := "braid copies them from their other site, at once unless a node that is down may have them (see absent-node in `braid policy`); " +
				"if this lasts, they are lost there too, so run their jobs again"
			tell(Warning, unlessMismatched(len(p.Mismatched) > 0, advice), "%s lacks %s of outputs", s.Name, some(s.Checkup.Lacks, "part", "parts"))
		}
		if s.Checkup.Forged {
			tell(Failure, "some node's key is in wrong hands; see docs/security.md on a stolen node", "%s", s.Checkup.Uncounted)
		} else if s.Checkup.Uncounted != "" {
			tell(Warning, "try again once the ledger answers there", "the splits at %s could not be counted: %s", s.Name, s.Checkup.Uncounted)
		}
	}
	return "no split or part that could be checked lacks a copy"
}

func (p Picture) checkDisks(tell tell) string {
	const advice = "add disk or nodes; keep outputs for less long with `braid policy`; or `braid drop --table TABLE --partition OLD --site SITE`, " +
		"and `braid retry` the open jobs on that table, which keep the rows that they pinned; " +
		"then take a new `braid backup`, since the last one holds its files"
	room := 1.0
	for _, s := range p.lit() {
		if len(s.Full) > 0 {
			tell(Failure, advice, "the disk is full at %s", few(s.Full))
		} else if len(s.Checkup.Low) > 0 {
			tell(Warning, advice, "under %.0f%% of the disk is free at %s", 100*lowDisk, few(s.Checkup.Low))
		}
		if s.Checkup.Failure == "" {
			room = min(room, s.Checkup.Room)
		}
	}
	return fmt.Sprintf("the fullest disk has %.0f%% free", 100*room)
}

func (p Picture) checkClocks(tell tell) string {
	const advice = "run NTP there; answers stay right, but deadlines go by these clocks, and expiry by most of them"
	for _, s := range p.lit() {
		if s.Checkup.Ahead.Abs() > clockLimit {
			tell(Warning, advice, "the clock of %s is %s that of %s", s.Lead, apart(s.Checkup.Ahead), p.Node)
		}
		var wrong []string
		for _, node := range slices.Sorted(maps.Keys(s.Checkup.Clocks)) {
			wrong = append(wrong, fmt.Sprintf("%s is %s it", node, apart(s.Checkup.Clocks[node])))
		}
		if len(wrong) > 0 {
			tell(Warning, advice, "clocks differ from that of %s: %s", s.Lead, few(wrong))
		}
	}
	return fmt.Sprintf("no clock is more than %v from its lead's, nor a lead's from this node's", clockLimit)
}

func (p Picture) checkCertificates(tell tell) string {
	if len(p.LostSigners) > 0 {
		tell(Failure, "copy authority.key from that machine, or from your own copy, to a node that stays, and restart that; if the key is lost or stolen, create a new cluster",
			"every signer has been removed (%s), so no node can join or renew its certificate, and no user can be added", few(p.LostSigners))
	}
	if len(p.Lapsed) > 0 {
		tell(Failure, "if the machines are still yours, "+pki.ConsentRemedy+"; if not, run `braid remove NODE --force`",
			"nodes whose certificates have expired ask to come back: %s", few(p.Lapsed))
	}
	for _, s := range p.lit() {
		if c := s.Checkup; c.Expiring != "" && c.Expires.Sub(p.Now) < expiryWarning {
			tell(Warning, "it should have renewed itself; check with `braid nodes` that a signer is up", "the certificate of %s expires on %s", c.Expiring, c.Expires.Format(time.DateOnly))
		}
	}
	return "none expires within 30 days"
}

func (p Picture) checkJobs(tell tell) string {
	p.Undeclared.tell(tell)
	var held, forDisk, blocked, late []string
	var stalled []Job
	open, why, whyDisk := 0, "", ""
	for _, j := range p.Jobs {
		name := cmp.Or(j.Name, string(j.ID))
		switch {
		case j.State.Ended():
			continue
		case j.Stalled && !j.Held:
			stalled = append(stalled, j)
		case j.ForDisk:
			forDisk, whyDisk = append(forDisk, name), cmp.Or(whyDisk, j.Note)
		case j.Held:
			held, why = append(held, name), cmp.Or(why, j.Note)
		case j.Blocked:
			blocked = append(blocked, name)
		case j.Late > 0:
			late = append(late, name)
		}
		open++
	}
	if len(held) > 0 {
		tell(Warning, "provide what is missing, or `braid cancel JOB`", "%s held up: %s; for %s, %s", some(len(held), "job is", "jobs are"), firstOf(held, jobsNamed), held[0], why)
	}
	if len(forDisk) > 0 {
		tell(Warning, "they go on as other jobs end; to hasten that, cancel a large job, `braid drop` outputs or partitions, or add disk there",
			"%s for disk: %s; for %s, %s", some(len(forDisk), "job waits", "jobs wait"), firstOf(forDisk, jobsNamed), forDisk[0], whyDisk)
	}
	tellStalled(tell, stalled)
	if len(blocked) > 0 {
		tell(Warning, "cancel the stalled job, or submit these again with a higher priority", "%s for slots that a stalled job holds: %s", some(len(blocked), "job waits", "jobs wait"), firstOf(blocked, jobsNamed))
	}
	if len(late) > 0 {
		tell(Warning, "`braid status JOB` names what is slowest; cancelling other jobs frees links", "%s: %s", some(len(late), "job is expected to miss its deadline", "jobs are expected to miss their deadlines"), few(late))
	}
	tellFailures(tell, p.Failures())
	return some(open, "job is", "jobs are") + " open, and none is held up, stalled or late"
}

// jobsNamed is how many jobs with one kind of trouble the doctor names. The dashboard has all.
const jobsNamed = 10

// tellStalled gives each job a finding of its own, as each is for another user to look into.
func tellStalled(tell tell, jobs []Job) {
	for _, j := range jobs[:min(jobsNamed, len(jobs))] {
		advice := fmt.Sprintf("look for a join without a condition, a recursion without an end or a command that hangs; `braid cancel %s` ends it now, and its time limit will later", j.ID)
		tell(Warning, advice, "job %s of user %s has stalled; %s", cmp.Or(j.Name, string(j.ID)), j.User, j.Note)
	}
	if len(jobs) > jobsNamed {
		tell(Warning, "if so many stall at once, look for a slow disk or an overloaded machine at the sites above", "%s stalled", some(len(jobs)-jobsNamed, "more job has", "more jobs have"))
	}
}

func some(n int, one, many string) string { return english.Plural(n, one, many) }

// few keeps a list to one line.
func few[T ~string](all []T) string { return firstOf(all, 4) }

func firstOf[T ~string](all []T, shown int) string {
	var words []string
	for _, one := range all[:min(shown, len(all))] {
		words = append(words, string(one))
	}
	if len(all) > shown {
		words = append(words, fmt.Sprintf("and %d more", len(all)-shown))
	}
	return strings.Join(words, ", ")
}

func apart(d time.Duration) string {
	if d < 0 {
		return fmt.Sprint((-d).Round(time.Second), " behind")
	}
	return fmt.Sprint(d.Round(time.Second), " ahead of")
}
