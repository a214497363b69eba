package ledger

import (
	"context"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// withAccount adds a driver's history, and what an attempt has sent, once. Nobody can ask about a slice's job, so its record does without.
func (j Job) withAccount(attempt piece.Owner, accounts ...piece.Account) Job {
	if j.IsSlice() {
		return j
	}
	_, try, _ := tabledb.ParseAttempt(attempt)
	for _, a := range accounts {
		if j.Histories = j.Histories.With(a.History); try > j.TrafficTry && a.Sent.Total() > 0 {
			j.Traffic, j.TrafficTry = j.Traffic.Plus(a.Sent), try
		}
	}
	return j
}

// AddAccount is for an attempt that was cancelled or replaced. One that finishes or fails adds its account in that write.
func AddAccount(ctx context.Context, l *Ledger, attempt piece.Owner, account piece.Account) error {
	_, err := l.changeAttempt(ctx, attempt, func(_ *txn, j Job) (Job, error) { return j.withAccount(attempt, account), nil })
	return err
}
