package chaos

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// An Entry is one line of history.jsonl: a client's call, or a fault with its
// proof. Times are seconds from the run's start, on one clock.
type Entry struct {
	Began float64 `json:"began"`
	Ended float64 `json:"ended"`
	Who   string  `json:"who"`
	What  string  `json:"what"`
	Site  string  `json:"site,omitempty"`
	Sent  any     `json:"sent,omitempty"`
	Got   any     `json:"got,omitempty"`
	Error string  `json:"error,omitempty"`
}

// A Summary counts the faults that landed, by kind, and the outputs that were checked.
type Summary struct {
	Faults  map[string]int `json:"faults"`
	Outputs int            `json:"outputs_checked"`
	// Statements counts the changes to tables and views that were made, and then seen by a query.
	Statements int `json:"statements_checked"`
	// Mistakes counts, by kind, the bad jobs that failed as they should.
	Mistakes map[string]int `json:"mistakes"`
	// RacesLost counts the loads that were refused because another site had offered the same file at the same time.
	RacesLost int `json:"races_lost"`
	// Recoveries counts the times that a node came back, and found files of running jobs on its disk.
	Recoveries int `json:"recoveries"`
}

// A record is the history of a run, and its verdict.
type record struct {
	began time.Time
	file  *os.File

	mu      sync.Mutex
	summary Summary
	broken  []error
}

func newRecord(dir string) (*record, error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty; remove it, or choose another folder", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, "history.jsonl"))
	return &record{began: time.Now(), file: file, summary: Summary{Faults: map[string]int{}, Mistakes: map[string]int{}}}, err
}

func (r *record) close() { r.file.Close() }

func (r *record) now() float64 { return float64(time.Since(r.began).Microseconds()) / 1e6 }

// note adds an entry that has just ended.
func (r *record) note(e Entry) {
	e.Ended, e.Sent, e.Got = r.now(), plain(e.Sent), plain(e.Got)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := json.NewEncoder(r.file).Encode(e); err != nil {
		r.broken = append(r.broken, fmt.Errorf("write the history: %w", err))
	}
}

func plain(value any) any {
	if message, ok := value.(proto.Message); ok {
		if text, err := protojson.Marshal(message); err == nil {
			return json.RawMessage(text)
		}
	}
	return value
}

func (r *record) count(fault string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.Faults[fault]++
}

func (r *record) countMistake(kind string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.Mistakes[kind]++
}

func (r *record) countRace() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.RacesLost++
}

func (r *record) countStatement() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.Statements++
}

func (r *record) countOutput() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.summary.Outputs++
}

// broke fails the run, if there is an error.
func (r *record) broke(err error) {
	if err == nil {
		return
	}
	slog.Error("the run has failed", "at", r.now(), "why", err)
	r.note(Entry{Began: r.now(), Who: "lab", What: "broken", Error: err.Error()})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.broken = append(r.broken, err)
}

func (r *record) verdict() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.broken...)
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
