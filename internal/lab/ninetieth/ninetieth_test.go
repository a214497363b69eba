package ninetieth

import (
	"strings"
	"testing"
	"time"

	"braid/internal/lab/labtest"
)

// Times depend on the machine, so this goes by bytes: what the ledger holds, and what the lead allocates.
// The history has so many more splits than a night that reading its lists would show.
func TestALaterNightCostsWhatTheFirstDid(t *testing.T) {
	logs := t.ArtifactDir()
	t.Cleanup(func() { labtest.ReviewLogs(t, logs) })
	r, err := Run(t.Context(), Options{
		Program: labtest.Program(t), Logs: logs, Env: labtest.Env, Progress: t.Output(), Unshaped: true,
		Nights: 16, Sites: 2, Nodes: 4, OtherNodes: 2, Scale: 0.001, SplitBytes: 1 << 20, Loads: 1, Sources: 2, Jobs: 2, Tonight: 2, Files: 200,
		AtOnce: 4, Rounds: 1, Watch: 3 * time.Second, Patience: labtest.Patience,
	})
	var printed strings.Builder
	r.Print(&printed)
	if t.Log("\n" + printed.String()); err != nil {
		t.Fatal(err)
	}
	// A load's record is about 2 KB and a job's about as much, and each is there twice until etcd compacts.
	if most := int64(5*r.Sites+r.Jobs) * (12 << 10); r.LedgerANight() > most {
		t.Errorf("the ledger grows by %d bytes a night, and may by %d", r.LedgerANight(), most)
	}
	if r.Last.StartWork > r.First.StartWork*5/2 { // it varies by half with what runs until the cancels; without skipping loads it is four times
		t.Errorf("to start a night's jobs, the lead allocated %d bytes on the first night and %d on the last", r.First.StartWork, r.Last.StartWork)
	}
	if r.Last.IdleWork > 2*r.First.IdleWork {
		t.Errorf("while idle, the lead allocated %d bytes on the first night and %d on the last", r.First.IdleWork, r.Last.IdleWork)
	}
	if r.TakeOverCopies > 0 {
		t.Errorf("a new lead made %d needless copies", r.TakeOverCopies)
	}
}
