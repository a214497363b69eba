package survey

import (
	"context"
	"fmt"
	"time"

	"braid/internal/storage/keep"
)

// backupWarning is how long before a backup's files are released the doctor warns. With the default policy, a weekly backup comes before that.
const backupWarning = 12 * time.Hour

const newBackup = "take a new one with `braid backup FILE`"

func (s *Surveyor) readBackup(ctx context.Context, _ keep.NewestBackup) (keep.NewestBackup, error) {
	return keep.ReadNewestBackup(ctx, s.Ledger)
}

// checkBackup gives the words that follow those about the ledger's size.
func checkBackup(b keep.NewestBackup, now time.Time, tell tell) (fine string) {
	const minute = "2006-01-02 15:04 UTC"
	if b.Taken.IsZero() {
		return ""
	}
	newest := "the newest backup, of " + b.Taken.UTC().Format(minute)
	holds := fmt.Sprintf("%s, holds its files until %s", newest, b.HoldsUntil.UTC().Format(minute))
	if b.HoldsUntil.IsZero() {
		tell(Warning, newBackup, "%s, no longer holds its files, so a restore of it would lack what has been dropped or replaced since", newest)
	} else if b.HoldsUntil.Sub(now) < backupWarning {
		tell(Warning, newBackup+", or raise `braid policy --backups`", "%s", holds)
	}
	return "; " + holds
}
