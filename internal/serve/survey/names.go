package survey

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"braid/internal/base/sqltext"
	"braid/internal/ledger"
)

// Failures lists the jobs that have failed in the last day and are the newest of their name or table, the oldest first.
func (p Picture) Failures() (failed []Job) {
	seen := map[string]bool{"": true}
	for _, j := range slices.Backward(p.Jobs) {
		name := sqltext.Fold(j.Listed)
		if !seen[name] && j.State == ledger.Failed {
			failed = append(failed, j)
		}
		seen[name] = true
	}
	slices.Reverse(failed)
	return failed
}

func tellFailures(tell tell, failed []Job) {
	if len(failed) == 0 {
		return
	}
	var names []string
	for _, j := range failed {
		names = append(names, j.Listed)
	}
	why, _, _ := strings.Cut(failed[0].Note, "\n")
	tell(Warning, "`braid jobs --state failed` lists them, and `braid status JOB` says why; mend that, then `braid retry JOB` or submit it again",
		"%s: %s; for job %s, %s", some(len(failed), "job failed on its last run", "jobs failed on their last runs"),
		firstOf(names, jobsNamed), failed[0].ID, why)
}

// Successes says when the output that each name has was published.
type Successes map[string]time.Time

func findSuccesses(ctx context.Context, l *ledger.Ledger) (Successes, error) {
	kept, err := l.KeptJobs(ctx)
	names, unnamed := l.Names(ctx)
	all := Successes{}
	for _, j := range kept {
		if names.HeldBy(j) {
			all[j.Name] = j.Ended
		}
	}
	return all, cmp.Or(err, unnamed)
}
