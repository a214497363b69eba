package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

// The table diary gains one day after another, and its retention policy drops the old ones. Three sites write each
// day at the same moment, so their commits and seals cross. Each loads a page of its own, and each also offers one
// page that is the same at all three, and must count once. If several confirm it, all but one drop it again, as the manual says.
const (
	diarists, pageRows = 3, 100
	commonPage         = diarists
	daysKept           = 2
	diaryStream        = archiveStream + 1
	diarySQL           = "SELECT day - DATE '2020-01-01' AS nth, page, count(*) AS n FROM diary WHERE day <= DATE '%s' GROUP BY ALL"
)

type diary struct {
	begun, written atomic.Int64 // the latest day of each
	firstLoads     []string     // of day 0
}

func dateOf(day int64) string {
	return time.Date(2020, 1, 1+int(day), 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

// openDiary writes enough days that the first is due to expire.
func (r *run) openDiary(ctx context.Context) error {
	for day := range int64(daysKept + 1) {
		if err := r.writeDay(ctx, day); err != nil {
			return err
		}
		if day > 0 {
			continue
		}
		listed, err := r.cluster.Braid(ctx, r.holders[0].Name, "loads", "diary")
		if r.diary.firstLoads = regexp.MustCompile(`load-\w+-\w+`).FindAllString(listed, -1); len(r.diary.firstLoads) != diarists+1 {
			return errors.Join(err, fmt.Errorf("the diary's first day has the loads %v", r.diary.firstLoads))
		}
	}
	_, err := r.cluster.Braid(ctx, r.holders[0].Name, "retain", "diary", "--days", strconv.Itoa(daysKept), "--drop-now")
	return err
}

func (r *run) writeDay(ctx context.Context, day int64) error {
	r.diary.begun.Store(day)
	dir := filepath.Join(r.cluster.Dir(), "diary", dateOf(day))
	defer os.RemoveAll(dir)
	// A try that a fault cut short may be given up only after the next has ended. A seal then asks for the loads again.
	for hadTwins := false; ; {
		holders, err := r.writePages(ctx, dir, day)
		hadTwins = hadTwins || len(holders) > 1
		if err == nil && hadTwins {
			err = r.keepOne(ctx, holders, day)
		}
		sealed := false
		if err == nil && len(holders) <= 1 {
			sealed, err = r.sealDay(ctx, day)
		}
		if sealed {
			r.diary.written.Store(day)
		}
		if sealed || err != nil {
			return err
		}
	}
}

// atEachDiarist runs at all three sites at once, and lists those at which the answer was yes.
func (r *run) atEachDiarist(do func(page int, site piece.Site) (bool, error)) (sites []piece.Site, err error) {
	var all errgroup.Group
	var yes [diarists]bool
	for i, site := range r.holders[:diarists] {
		all.Go(func() (err error) {
			yes[i], err = do(i, site.Name)
			return err
		})
	}
	err = all.Wait()
	for i, site := range r.holders[:diarists] {
		if yes[i] {
			sites = append(sites, site.Name)
		}
	}
	return sites, err
}

// writePages returns the sites that have the common page.
func (r *run) writePages(ctx context.Context, dir string, day int64) ([]piece.Site, error) {
	return r.atEachDiarist(func(page int, site piece.Site) (bool, error) {
		var own errgroup.Group
		own.Go(func() error {
			_, err := r.writePage(ctx, site, filepath.Join(dir, fmt.Sprint(site, page)), day, page)
			return err
		})
		lost, err := r.writePage(ctx, site, filepath.Join(dir, fmt.Sprint(site, commonPage)), day, commonPage)
		return !lost, errors.Join(err, own.Wait())
	})
}

// keepOne is the remedy for a file that several sites have confirmed, since each confirms its own loads.
func (r *run) keepOne(ctx context.Context, holders []piece.Site, day int64) error {
	never, partition := func(error) bool { return false }, "day="+dateOf(day)
	_, err := r.atEachDiarist(func(_ int, site piece.Site) (bool, error) {
		if slices.Index(holders, site) > 0 {
			return false, r.insist(ctx, site, never, "drop", "--table", "diary", "--site", string(site), "--partition", partition)
		}
		if len(holders) > 1 {
			return false, nil
		}
		return false, r.insist(ctx, site, never, "forgo", "diary", partition)
	})
	return err
}

func (r *run) sealDay(ctx context.Context, day int64) (bool, error) {
	sealed, err := r.atEachDiarist(func(_ int, site piece.Site) (bool, error) {
		refused := false
		err := r.insist(ctx, site, func(err error) bool {
			refused = strings.Contains(err.Error(), "load them first")
			return refused
		}, "seal", "diary", "day="+dateOf(day))
		return !refused, err
	})
	return err == nil && len(sealed) == diarists, err
}

func (r *run) writePage(ctx context.Context, site piece.Site, dir string, day int64, page int) (lost bool, err error) {
	rows := "page,line\n"
	for line := range pageRows {
		rows += fmt.Sprintf("%d,%d-%d-%d\n", page, day, page, line)
	}
	folder := filepath.Join(dir, "day="+dateOf(day))
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, fmt.Sprint("page-", page, ".csv")), []byte(rows), 0o600)); err != nil {
		return false, err
	}
	err = r.insist(ctx, site, func(err error) bool {
		lost = page == commonPage && strings.Contains(err.Error(), "load with --append")
		if lost {
			r.countRace()
		}
		return lost
	}, "load", "--workers", "1", "diary", dir)
	return lost, err
}

// insist repeats a command until it works, or fails in a way that is expected.
func (r *run) insist(ctx context.Context, site piece.Site, expected func(error) bool, args ...string) error {
	for {
		began := r.now()
		printed, err := r.cluster.Braid(ctx, site, args...)
		r.note(Entry{Began: began, Who: "diarist", What: args[0] + " diary", Site: string(site), Sent: args[len(args)-1], Got: printed, Error: text(err)})
		if err == nil || expected(err) {
			return nil
		}
		if !cluster.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// readDiary runs a job over the days that are written, while the next are, and the oldest expire.
func (a *analyst) readDiary(ctx context.Context) (oldest int64, err error) {
	last := a.diary.written.Load()
	q, err := a.submitQuery(ctx, query{sql: fmt.Sprintf(diarySQL, dateOf(last)), check: func(q *question, dir string) (err error) {
		oldest, err = a.checkDiary(q, dir, last)
		return err
	}})
	if err == nil {
		err = a.finish(ctx, q)
	}
	if err == nil {
		err = a.read(ctx, q, q.job.Id)
	}
	if err != nil {
		return 0, fmt.Errorf("job %s of the diary: %w%s", q.job.GetId(), err, a.status(q))
	}
	return oldest, nil
}

// checkDiary demands every page of the days from some day on exactly once. That day must be one that the
// policy may have come to by the job's end, and if any came before it the job must have been warned.
func (r *run) checkDiary(q *question, dir string, last int64) (oldest int64, err error) {
	parts, _ := filepath.Glob(filepath.Join(dir, "*.parquet"))
	rows, err := oracle.Ask([]scenario.Folder{{Table: "output", Files: parts}}, "SELECT nth, page, n FROM output ORDER BY ALL")
	if err != nil {
		return 0, err
	}
	oldest = last + 1 - int64(len(rows)/(diarists+1))
	var want [][]string
	for day := oldest; day <= last; day++ {
		for page := range diarists + 1 {
			want = append(want, []string{fmt.Sprint(day), strconv.Itoa(page), strconv.Itoa(pageRows)})
		}
	}
	switch begun := r.diary.begun.Load(); {
	case !slices.EqualFunc(rows, want, slices.Equal):
		return 0, fmt.Errorf("up to day %d, the diary has the days, pages and rows %v", last, rows)
	case oldest > begun+1-daysKept:
		return 0, fmt.Errorf("the diary begins with day %d, though it keeps %d days and has reached only day %d", oldest, daysKept, begun)
	case oldest > 0 && !strings.Contains(strings.Join(q.job.Warnings, " "), "expired"):
		return 0, fmt.Errorf("the days before %d have expired, and the job has the warnings %q", oldest, q.job.Warnings)
	}
	return oldest, nil
}

// checkExpiry waits for the diary to have only the days that it keeps, and for the first day's files to leave the disks.
func (r *run) checkExpiry(ctx context.Context, a *analyst) error {
	return r.eventually(ctx, func() error {
		oldest, err := a.readDiary(ctx)
		if r.broke(err); err != nil {
			return nil
		}
		if last := r.diary.written.Load(); oldest != last+1-daysKept {
			return fmt.Errorf("the diary still has the days from %d to %d", oldest, last)
		}
		for _, n := range r.cluster.Nodes("") {
			paths, _ := n.Stored()
			if i := slices.IndexFunc(paths, func(path string) bool { return slices.Contains(r.diary.firstLoads, filepath.Base(filepath.Dir(path))) }); i >= 0 {
				return fmt.Errorf("the diary's first day has expired, and %s still has %s", n.Name, paths[i])
			}
		}
		return nil
	})
}
