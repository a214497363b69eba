package driver

// This file notes a job's waits, stage times, CPU time and traffic. They go to the ledger in the write that ends the job.
// See journal/job-history.md.

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

const (
	// noteEvery is how often a running job is asked what it waits for. A wait that is shorter is not kept.
	noteEvery = time.Second
	// These bound a history to about 2 kB.
	mostWaits, mostStages, longestTitle = 12, 16, 60
)

// notes become a piece.History. Their methods take the term's time.
type notes struct {
	epoch int64
	// submitted is the job's submission, and notedAt the last call of waitFor.
	submitted, notedAt time.Duration
	waits              []piece.Wait
	causes             []piece.Cause // since notedAt
	stages             []notedStage
	// cpu is that of the present attempt, which its sites count, and earlierCPU that of those before.
	cpu, earlierCPU piece.Millis
}

type notedStage struct {
	id piece.ID
	piece.StageTimes
}

// at is never 0, which stands for no time at all, even if the clock that stamped the submission was ahead.
func (n *notes) at(now time.Duration) piece.Millis { return max(1, piece.MillisOf(now-n.submitted)) }

// waitFor counts the time since its last call towards the causes that were given then.
func (n *notes) waitFor(now time.Duration, causes ...piece.Cause) {
	for i := range n.waits {
		if w := &n.waits[i]; slices.Contains(n.causes, w.Cause) {
			w.Ended, w.Length = n.at(now), w.Length+n.at(now)-n.at(n.notedAt)
		}
	}
	for _, cause := range causes {
		if !slices.ContainsFunc(n.waits, func(w piece.Wait) bool { return w.Cause == cause }) {
			n.waits = append(n.waits, piece.Wait{Cause: cause, Began: n.at(now)})
		}
	}
	n.causes, n.notedAt = causes, now
}

func (n *notes) advance(now time.Duration, stages []job.Begun) {
	for _, stage := range stages {
		i := slices.IndexFunc(n.stages, func(s notedStage) bool { return s.id == stage.ID })
		if i < 0 {
			title := stage.Title
			if len(title) > longestTitle {
				title = strings.ToValidUTF8(title[:longestTitle], "") + "…"
			}
			i, n.stages = len(n.stages), append(n.stages, notedStage{stage.ID, piece.StageTimes{Title: title, Began: n.at(now)}})
		}
		s := &n.stages[i]
		if stage.Mapped || stage.Done {
			s.Mapped = cmp.Or(s.Mapped, n.at(now))
		}
		if stage.Done {
			s.Ended = cmp.Or(s.Ended, n.at(now))
		}
	}
}

func (n *notes) history(now time.Duration) piece.History {
	n.waitFor(now, n.causes...)
	h := piece.History{Epoch: n.epoch, CPU: n.earlierCPU + n.cpu}
	for _, w := range longest(n.waits, mostWaits, func(w piece.Wait) piece.Millis { return w.Length }) {
		if w.Length.Duration() >= noteEvery {
			h.Waits = append(h.Waits, w)
		}
	}
	for _, s := range longest(n.stages, mostStages, func(s notedStage) piece.Millis { return cmp.Or(s.Ended, n.at(now)) - s.Began }) {
		h.Stages = append(h.Stages, s.StageTimes)
	}
	return h
}

// longest keeps the order of those that it keeps.
func longest[T comparable](all []T, most int, length func(T) piece.Millis) []T {
	sorted := slices.SortedStableFunc(slices.Values(all), func(a, b T) int { return cmp.Compare(length(b), length(a)) })
	kept := sorted[:min(most, len(all))]
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !slices.Contains(kept, one) })
}

// newNotes is for a job that this term has not driven. If it has taken the job over, the time since the last retry is unaccounted for.
func newNotes(t *term, j ledger.Job, takenOver bool) *notes {
	now := t.now()
	n := &notes{epoch: j.Epoch, submitted: now - t.Ledger.Now().Sub(j.Now)}
	if takenOver {
		n.waitFor(min(now, n.submitted+cmp.Or(j.Retried, j.Now).Sub(j.Now)), piece.Cause{Kind: piece.ForUnknown})
		n.waitFor(now)
	}
	return n
}

// paused gives a copy that waits for nothing, with which the job's next attempt goes on.
func (n notes) paused(now time.Duration) *notes {
	n.waits, n.stages = slices.Clone(n.waits), slices.Clone(n.stages)
	n.waitFor(now)
	return &n
}

// The rest of this file needs the term's lock.

// setWaiting says why the attempt has no decider.
func (a *attempt) setWaiting(w wait) {
	a.waiting = w
	a.notes.waitFor(a.term.now(), w.causes...)
}

// noteProgress runs within use.
func (a *attempt) noteProgress() {
	now := a.term.now()
	a.notes.advance(now, a.driver.Begun())
	if a.notes.cpu = a.driver.CPU(); now-a.notes.notedAt >= noteEvery {
		a.notes.waitFor(now, append(a.driver.Causes(), a.unanswered().causes...)...)
	}
}

// account is what the attempt has to record, also once its decider has gone.
func (a *attempt) account() piece.Account {
	a.use(func(d *job.Driver) { a.sent = d.Traffic() })
	return piece.Account{Sent: a.sent, History: a.notes.history(a.term.now())}
}

// settle stops driving a job whose record has moved on. It records what that record lacks, as after a cancellation.
func (t *term) settle(e *entry, latest ledger.Job) {
	var owed piece.Account
	attempt, over := e.record.Attempt, latest.Attempt != e.record.Attempt || latest.State.Ended()
	if over && e.attempt != nil && latest.TrafficTry < e.record.Try() {
		owed.Sent = e.attempt.account().Sent
	}
	if t.stop(e); e.notes != nil {
		n := e.notes
		if over {
			n.earlierCPU += n.cpu
		}
		n.cpu = 0 // if the attempt goes on, the sites tell its next driver of all that it has used
		// A driver that was taken over was probably cut off, and its notes would blame the other sites.
		takenOver := latest.Epoch-e.record.Epoch > int64(latest.Try()-e.record.Try())
		recorded := slices.ContainsFunc(latest.Histories, func(h piece.History) bool { return h.Epoch == n.epoch })
		if latest.State.Ended() || latest.Driver != t.self {
			if e.notes = nil; !takenOver && !recorded {
				owed.History = n.history(t.now())
			}
		} else if over {
			n.stages = nil
		}
	}
	if latest.IsSlice() || latest.State == ledger.Finished || owed.Sent.Total() == 0 && owed.History.IsEmpty() {
		return
	}
	t.work.Go(func() {
		if err := ledger.AddAccount(t.ctx, t.Ledger, attempt, owed); err != nil && t.ctx.Err() == nil {
			slog.Warn("record a job's history", "job", latest.ID, "err", err)
		}
	})
}

// causes names each site that is behind.
func (v MissingInput) causes() (causes []piece.Cause) {
	for _, d := range v.delays {
		if d.lack == unreached || d.lack == unlisted {
			causes = append(causes, piece.Cause{Kind: piece.ForDark, Site: d.site})
		} else {
			causes = append(causes, piece.Cause{Kind: piece.ForInput, Site: d.site, Table: d.table})
		}
	}
	return causes
}

// waitForJob is the wait for another job to finish.
func waitForJob(id tabledb.JobID, why string) wait {
	return wait{why: why, inTurn: true, causes: []piece.Cause{{Kind: piece.ForJob, Job: string(id)}}}
}

// waitInQueue is a wait behind other jobs.
func waitInQueue(why string) wait {
	return wait{why: why, inTurn: true, causes: []piece.Cause{{Kind: piece.ForQueue}}}
}
