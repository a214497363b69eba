// Command ship stands for many log shippers at one site. Each has a spool folder and a connection of its own, and runs the code of
// `braid load` on that folder whenever it has a file. They share their DuckDB children, since a process for each would take all the cores.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"braid/client"
	"braid/internal/kernel"
	"braid/internal/run/load"
)

var (
	spools   = flag.String("spools", "", "the folder for the shippers' spools")
	shippers = flag.Int("shippers", 1, "how many there are")
	every    = flag.Duration("every", 0, "how often each has a new file; 0 means as soon as its last is loaded")
	length   = flag.Duration("for", time.Hour, "for how long files come")
	grace    = flag.Duration("grace", 2*time.Minute, "how long the shippers then have to load the rest")
	patience = flag.Duration("patience", 30*time.Second, "as for braid load")
	first    = flag.Int64("first", 0, "the number of the first file")
	most     = flag.Int64("files", 1<<60, "the most files")
	rows     = flag.Int("rows", 200, "in each file; the column v has the file's number")
	noisy    = flag.Bool("noisy", false, "give each row 16 bytes that do not compress")
	slots    = flag.Int("slots", 2, "how many files are converted at once")
	crew     = flag.String("crew", "", "sets the shippers' names apart from those of another run at the same time")
	period   = flag.Duration("period", 0, "how often a new partition begins; 0 means never")
	record   = flag.String("record", "", "a file that gets a line for each command that succeeds: end, seconds, files")
)

// A tally is what the shippers print. Sum adds up the numbers of the files that were confirmed.
type tally struct {
	mu                   sync.Mutex
	Files, Sum, Unloaded int64
	Seconds              []float64      // of each command that succeeded
	Errors               map[string]int // by their beginnings
	record               *json.Encoder
}

type shipper struct {
	client *client.Client
	pool   *kernel.Pool
	name   string
	folder string
	// spooled has the numbers of the files that wait.
	spooled []int64
}

var numbered atomic.Int64

// spool writes the next file, and reports false if there is none.
func (s *shipper) spool() bool {
	n := numbered.Add(1) - 1
	if n >= *most {
		return false
	}
	n += *first
	var text strings.Builder
	text.WriteString("v,depot,tag\n")
	for row := range *rows {
		if *noisy {
			fmt.Fprintf(&text, "%d,%d,scan-%x%x\n", n, row%50, rand.Uint64(), rand.Uint64())
		} else {
			fmt.Fprintf(&text, "%d,%d,scan-%d-%d\n", n, row%50, n, row)
		}
	}
	folder := s.folder
	if *period > 0 {
		folder = filepath.Join(folder, fmt.Sprint("part=", time.Now().UnixNano()/int64(*period)))
	}
	check(os.MkdirAll(folder, 0o755))
	check(os.WriteFile(filepath.Join(folder, fmt.Sprint(n, ".csv")), []byte(text.String()), 0o644))
	s.spooled = append(s.spooled, n)
	return true
}

// load runs one command, and empties the spool if that succeeds.
func (s *shipper) load(ctx context.Context, all *tally) bool {
	began := time.Now()
	_, err := load.Files(ctx, s.client, s.pool, load.Spec{Table: "t", Paths: []string{s.folder}, Loader: s.name})
	all.mu.Lock()
	defer all.mu.Unlock()
	if err != nil {
		all.Errors[fmt.Sprintf("%.70s", err)]++
		return false
	}
	all.Seconds = append(all.Seconds, time.Since(began).Seconds())
	line := []any{float64(time.Now().UnixMilli()) / 1000, time.Since(began).Seconds(), s.spooled}
	check(all.record.Encode(line))
	for _, n := range s.spooled {
		all.Files, all.Sum = all.Files+1, all.Sum+n
	}
	s.spooled = nil
	check(os.RemoveAll(s.folder))
	return true
}

// run loads at each file's arrival. After a failure it waits for the next, as cron would, or for a moment once none is to come.
func (s *shipper) run(ctx context.Context, all *tally, end time.Time) {
	due := time.Now().Add(rand.N(*every + 1))
	for ; due.Before(end) && time.Now().Before(end); due = due.Add(*every) {
		time.Sleep(time.Until(due))
		if !s.spool() {
			break
		}
		s.load(ctx, all)
	}
	for len(s.spooled) > 0 && ctx.Err() == nil && !s.load(ctx, all) {
		time.Sleep(time.Second)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.Unloaded += int64(len(s.spooled))
}

func main() {
	kernel.RunChildIfAsked()
	flag.Parse()
	profile, err := client.ReadProfile(client.DefaultProfilePath())
	check(err)
	pool := kernel.NewPool(kernel.Config{Slots: *slots})
	defer pool.Close()
	end := time.Now().Add(*length)
	ctx, cancel := context.WithDeadline(context.Background(), end.Add(*grace))
	defer cancel()
	recorded, err := os.OpenFile(cmp.Or(*record, os.DevNull), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	check(err)
	all := &tally{Seconds: []float64{}, Errors: map[string]int{}, record: json.NewEncoder(recorded)}
	var running sync.WaitGroup
	for i := range *shippers {
		c, err := client.New(profile, client.Options{Patience: *patience})
		check(err)
		name := fmt.Sprint(c.Site(), "-", *crew, i)
		s := &shipper{client: c, pool: pool, name: name, folder: filepath.Join(*spools, name, "day=2026-01-01")}
		running.Go(func() { s.run(ctx, all, end) })
	}
	running.Wait()
	check(json.NewEncoder(os.Stdout).Encode(all))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
