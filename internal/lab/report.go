package lab

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
)

const reportFile = "report.json"

// The states that the report gives a job, besides "cancelled".
const (
	finished   = "finished"
	failed     = "failed"
	unfinished = "unfinished"
)

// A Report is report.json. Times are in seconds, and count from time 0.
type Report struct {
	StartS              float64          `json:"start_s"`
	LoadS               float64          `json:"load_s"`
	WANBytesBeforeStart int64            `json:"wan_bytes_before_start"`
	SiteKilled          piece.Site       `json:"site_killed"`
	CPUS                float64          `json:"cpu_s"`
	Bytes               BytesReport      `json:"bytes"`
	Jobs                []JobReport      `json:"jobs"`
	Links               []LinkReport     `json:"links"`
	Nodes               []NodeReport     `json:"nodes"`
	Faults              []FaultReport    `json:"faults,omitempty"`
	Earlier             *EarlierReport   `json:"earlier,omitempty"`
	Forecasts           []ForecastReport `json:"forecasts,omitempty"`
}

// A FaultReport is when something was broken.
type FaultReport struct {
	What string  `json:"what"`
	AtS  float64 `json:"at_s"`
}

// A JobReport is how a job ended, as its client saw it.
type JobReport struct {
	Name       string  `json:"name"`
	ID         string  `json:"id,omitempty"`
	State      string  `json:"state"`
	Reason     string  `json:"reason"`
	SubmittedS float64 `json:"submitted_s"`
	EndedS     float64 `json:"ended_s"`
	// Doctor is the finding that named a job which may stall, and was left unfinished for that.
	Doctor string `json:"doctor,omitempty"`
}

// A LinkReport is what one link carried during the night.
type LinkReport struct {
	From  piece.Site `json:"from"`
	To    piece.Site `json:"to"`
	Bytes int64      `json:"bytes"`
	// BySecond and MbpsBySecond show when the link had room to spare.
	BySecond     []int64   `json:"bytes_by_second"`
	MbpsBySecond []float64 `json:"mbps_by_second"`
}

// A NodeReport is what one node took during the night.
type NodeReport struct {
	Name piece.Node `json:"name"`
	CPUS float64    `json:"cpu_s"`
	// PSSAtStart is the node's memory at time 0, in bytes.
	PSSAtStart int64 `json:"pss_at_start"`
	// Crashes counts the times that it died with no event to blame.
	Crashes int `json:"crashes,omitempty"`
}

func seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

func secondsSince(t time.Time) float64 { return seconds(time.Since(t)) }

func (r *Report) countCrashes(c *cluster.Cluster) {
	for i, n := range c.Nodes("") {
		r.Nodes[i].Crashes = len(n.Crashes())
	}
}

func (r *Report) write(dir string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, reportFile), append(text, '\n'), 0o644)
}
