package survey

import (
	"strings"
	"testing"
	"time"

	"braid/internal/storage/keep"
)

func TestTheDoctorSaysWhenABackupStopsHoldingItsFiles(t *testing.T) {
	taken := time.Date(2027, 1, 4, 6, 0, 0, 0, time.UTC)
	until := taken.AddDate(0, 0, 8)
	for _, c := range []struct {
		now, until time.Time
		level      Level
		text       string
	}{
		{taken.AddDate(0, 0, 7), until, OK, "the newest backup, of 2027-01-04 06:00 UTC, holds its files until 2027-01-12 06:00 UTC"},
		{until.Add(-time.Hour), until, Warning, "holds its files until 2027-01-12 06:00 UTC"},
		{until.Add(time.Hour), time.Time{}, Warning, "no longer holds its files"},
	} {
		p := Picture{Now: c.now, Ledger: keep.LedgerUsage{Quota: 1 << 30}, Backup: keep.NewestBackup{Taken: taken, HoldsUntil: c.until}}
		var found Finding
		for _, f := range p.Findings() {
			if f.Check == "ledger" {
				found = f
			}
		}
		if found.Level != c.level || !strings.Contains(found.Text, c.text) {
			t.Errorf("at %v the doctor finds %+v", c.now, found)
		}
	}
}
