package lab

import (
	"context"
	"regexp"
	"strings"
	"sync"
	"time"

	"braid/client"
	"braid/internal/lab/cluster"
)

// This file counts what the night does inside the sites, from the nodes' own metrics.

const (
	// Every node is scraped this often, but no more than one in each scrapeGap on average, so that the lab stays cheap.
	scrapeEvery, scrapeGap = 2 * time.Second, 50 * time.Millisecond
	// scrapeLimit passes over a node that is paused. The first scrape, before any fault, must also connect.
	scrapeLimit, firstScrapeLimit = time.Second, 30 * time.Second

	heldSeries    = "braid_store_held_bytes"
	startedSeries = "process_start_time_seconds"
)

var counterSeries = regexp.MustCompile(`^braid_(?:store|task)_(\w+)_total(?:\{kind="(\w+)"\})?$`)

// A BytesReport is what the nodes did inside their sites during the night. It
// misses what a node did between its last scrape and its death.
type BytesReport struct {
	// Input is the size of one copy of all splits.
	Input int64 `json:"input"`
	// Store has the sums of the braid_store_*_total metrics, and Tasks those of braid_task_*_total by kind of task.
	Store map[string]float64            `json:"store"`
	Tasks map[string]map[string]float64 `json:"tasks"`
	// PeakHeld is the most that scratch and outputs took at any scrape, beyond what the nodes held at time 0.
	PeakHeld int64 `json:"peak_held"`
}

func (n *night) inputBytes(ctx context.Context) (size int64, err error) {
	err = n.user.Do(ctx, 0, func(ctx context.Context, c *client.Client) error {
		tables, err := c.Tables(ctx)
		size = 0
		for _, table := range tables {
			for _, site := range table.Sites {
				size += site.Bytes
			}
		}
		return err
	})
	return size, err
}

// A totaller follows every node's counters across its restarts.
type totaller struct {
	scrapers []*cluster.Scraper
	last     []map[string]float64
	atStart  float64 // the bytes held
	report   BytesReport
	end      context.CancelFunc
	running  sync.WaitGroup
}

func startTotaller(nodes []*cluster.Node) (*totaller, error) {
	t := &totaller{last: make([]map[string]float64, len(nodes))}
	for _, n := range nodes {
		scraper, err := n.NewScraper()
		if err != nil {
			return nil, err
		}
		t.scrapers = append(t.scrapers, scraper)
	}
	t.atStart = t.scrape(firstScrapeLimit, func(string, float64) {})
	t.report = BytesReport{Store: map[string]float64{}, Tasks: map[string]map[string]float64{}}
	var ctx context.Context
	ctx, t.end = context.WithCancel(context.Background())
	t.running.Go(func() {
		for ctx.Err() == nil {
			cluster.Sleep(ctx, max(scrapeEvery, time.Duration(len(nodes))*scrapeGap))
			t.report.PeakHeld = max(t.report.PeakHeld, int64(t.scrape(scrapeLimit, t.report.add)-t.atStart))
		}
	})
	return t, nil
}

// scrape tells how far each series has moved, and returns the bytes that all nodes hold.
func (t *totaller) scrape(limit time.Duration, moved func(series string, by float64)) (held float64) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	now := make([]map[string]float64, len(t.scrapers))
	var scraping sync.WaitGroup
	for i, scraper := range t.scrapers {
		scraping.Go(func() {
			if values, err := scraper.Read(ctx, "/metrics"); err == nil { // a node that is down stays as it was last seen
				now[i] = values
			}
		})
	}
	scraping.Wait()
	for i, values := range now {
		before := t.last[i]
		if values[startedSeries] != before[startedSeries] {
			before = nil // a new process counts from zero
		}
		for series, value := range values {
			moved(series, value-before[series])
		}
		if values != nil {
			t.last[i] = values
		}
		held += t.last[i][heldSeries]
	}
	return held
}

func (r *BytesReport) add(series string, by float64) {
	match := counterSeries.FindStringSubmatch(series)
	if match == nil {
		return
	}
	sums, name, kind := r.Store, strings.TrimSuffix(match[1], "_bytes"), match[2]
	if kind != "" {
		if r.Tasks[kind] == nil {
			r.Tasks[kind] = map[string]float64{}
		}
		sums = r.Tasks[kind]
	}
	sums[name] += by
}

// stop takes a last reading.
func (t *totaller) stop() BytesReport {
	t.end()
	t.running.Wait()
	for _, scraper := range t.scrapers {
		scraper.Close()
	}
	return t.report
}
