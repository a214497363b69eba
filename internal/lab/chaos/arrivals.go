package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

// The table arrivals changes all through a run: batches are loaded as
// partitions, and dropped again. A batch's rows are numbered from 0.
const (
	// The filter passes every row, but has sites read the statistics in their lists of splits.
	arrivalsSQL = "SELECT batch, count(*) AS n, sum(serial) AS total FROM arrivals WHERE serial >= 0 GROUP BY batch"
	batchFiles  = 3
	// Each file is too large to share a split with another.
	fileRows    = 80_000
	batchRows   = batchFiles * fileRows
	batchesKept = 3
	// In every third batch the last rows have a file and a partition each, and many columns. Then
	// the list of its splits has a page, and that of its files is a file which every site keeps.
	scatteredEvery, scatteredRows, scatteredColumns = 3, 80, 40
)

// A life is when a batch's load and drop began and were acknowledged.
type life struct{ loading, loaded, dropping, dropped float64 }

type arrivals struct {
	mu    sync.Mutex
	lives []life // by batch
}

func (r *run) mark(batch int, when func(*life) *float64) {
	r.arrivals.mu.Lock()
	defer r.arrivals.mu.Unlock()
	if never := math.Inf(1); batch == len(r.arrivals.lives) {
		r.arrivals.lives = append(r.arrivals.lives, life{never, never, never, never})
	}
	*when(&r.arrivals.lives[batch]) = r.now()
}

// turnOver loads a batch, and drops an old one. Batch 0 stays, so that the table does.
func (r *run) turnOver(ctx context.Context, batch int) error {
	if err := r.arrive(ctx, r.holders[batch%len(r.holders)].Name, batch); err != nil || batch <= batchesKept {
		return err
	}
	old := batch - batchesKept
	r.mark(old, func(l *life) *float64 { return &l.dropping })
	err := r.remove(ctx, "loader", &api.DropRequest{Subject: &api.DropRequest_Table{Table: "arrivals"}, Partition: fmt.Sprint("batch=", old)})
	if err == nil {
		r.mark(old, func(l *life) *float64 { return &l.dropped })
	}
	return err
}

// arrive repeats a batch's load until it works, as a cron job would. Odd batches lie where
// the site's nodes convert them. The first loader of two batches in four is killed, and the next resumes.
func (r *run) arrive(ctx context.Context, site piece.Site, batch int) error {
	dir := filepath.Join(r.cluster.Dir(), "arrivals", fmt.Sprint("batch=", batch))
	args := []string{"load", "arrivals", dir}
	if batch%2 == 1 {
		dir = filepath.Join(r.shared, filepath.Base(dir))
		args = []string{"load", "--workers", "1", "arrivals", dir}
	}
	defer os.RemoveAll(dir)
	if err := writeBatch(dir, batch); err != nil {
		return err
	}
	r.mark(batch, func(l *life) *float64 { return &l.loading })
	for kill := batch%4 >= 2; ; kill = false {
		began := r.now()
		alive, end := context.WithCancel(ctx)
		if kill {
			go r.killOnReceipt(alive, end)
		}
		printed, err := r.cluster.Braid(alive, site, args...)
		end()
		r.note(Entry{Began: began, Who: "loader", What: "load", Site: string(site), Sent: filepath.Base(dir), Got: printed, Error: text(err)})
		if err == nil {
			r.mark(batch, func(l *life) *float64 { return &l.loaded })
		}
		if !cluster.Sleep(ctx, time.Second) || err == nil {
			return err
		}
	}
}

// killOnReceipt ends a loader as soon as any has noted that some of its files are stored.
func (r *run) killOnReceipt(ctx context.Context, kill func()) {
	began := time.Now()
	for cluster.Sleep(ctx, 5*time.Millisecond) {
		receipts, _ := filepath.Glob(filepath.Join(r.cluster.CacheDir(), "braid", "loads", "*"))
		for _, path := range receipts {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 && info.ModTime().After(began) {
				kill()
			}
		}
	}
}

func writeBatch(dir string, batch int) error {
	together := batchRows
	if batch%scatteredEvery == 0 {
		together -= scatteredRows
	}
	for i := range batchFiles {
		rows := fmt.Sprintf("SELECT range AS serial, hash(range, %d) AS padding FROM range(%d, %d)", batch, i*fileRows, min((i+1)*fileRows, together))
		if err := oracle.Write(filepath.Join(dir, "part=0", fmt.Sprint(i, ".parquet")), rows); err != nil {
			return err
		}
	}
	for serial := together; serial < batchRows; serial++ {
		header, row := "serial", strconv.Itoa(serial)
		for c := range scatteredColumns {
			header, row = fmt.Sprint(header, ",c", c), fmt.Sprint(row, ",", batch)
		}
		folder := filepath.Join(dir, fmt.Sprint("part=", serial))
		if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "row.csv"), []byte(header+"\n"+row+"\n"), 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// noteFirstBatch finds the files of batch 0, which stays through all the faults. Its site must keep them all, and
// every site the list of its files, which is the one that another site has already.
func (r *run) noteFirstBatch() error {
	home, lists := r.holders[0].Name, 0
	r.firstBatch = map[piece.Site][]string{}
	for hash, nodes := range r.soundCopies() {
		if slices.Contains(r.input[nodes[0].Site()], hash) {
			continue
		}
		if r.firstBatch[home] = append(r.firstBatch[home], hash); len(bySite(nodes)) > 1 {
			for _, site := range r.sites {
				r.firstBatch[site.Name] = append(r.firstBatch[site.Name], hash)
			}
			lists++
		}
	}
	// One split for each scattered row and for each large file, then a page, the index and the list of files.
	if files := len(r.firstBatch[home]) - lists; lists != 1 || files != scatteredRows+batchFiles+3 {
		return fmt.Errorf("the first batch is in %d files, %d of them at several sites, so the faults would miss some kind of list", files, lists)
	}
	return nil
}

// checkArrivals demands whole batches, and a set of them that the table could
// have had between the job's submission and its end.
func (r *run) checkArrivals(q *question, dir string) error {
	parts, _ := filepath.Glob(filepath.Join(dir, "*.parquet"))
	rows, err := oracle.Ask([]scenario.Folder{{Table: "output", Files: parts}}, "SELECT batch, n, total::BIGINT FROM output")
	if err != nil {
		return err
	}
	r.note(Entry{Began: r.now(), Who: q.job.Name, What: "rows", Sent: q.job.Id, Got: rows})
	times := map[string]int{}
	for _, row := range rows {
		if times[row[0]]++; row[1] != strconv.Itoa(batchRows) || row[2] != strconv.Itoa(batchRows*(batchRows-1)/2) || times[row[0]] > 1 {
			return fmt.Errorf("batch %s is not there exactly once: %v", row[0], rows)
		}
	}
	r.arrivals.mu.Lock()
	defer r.arrivals.mu.Unlock()
	for batch, l := range r.arrivals.lives {
		seen := times[strconv.Itoa(batch)] > 0
		if !seen && l.loaded < q.asked && l.dropping > q.ended || seen && (l.loading > q.ended || l.dropped < q.asked) {
			return fmt.Errorf("for a job from %.3f to %.3f s, batch %d with the life %+v is seen: %t", q.asked, q.ended, batch, l, seen)
		}
	}
	return nil
}
