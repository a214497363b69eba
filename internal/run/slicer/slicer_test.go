package slicer_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
)

type cluster struct {
	*labtest.Cluster
	t *testing.T
}

func start(t *testing.T) cluster {
	t.Parallel()
	return cluster{labtest.Start(t, labtest.Sites(3, 1)), t}
}

// startOnSlowLinks is for the slices that braid chooses to make, which it does only where the links bind.
func startOnSlowLinks(t *testing.T) cluster {
	t.Parallel()
	return cluster{labtest.StartShaped(t, labtest.Sites(3, 1), 16, 10), t}
}

// load adds one load at each site. Its parcels recur, and its notes do not compress.
func (c cluster) load(day int) {
	for _, site := range []piece.Site{"a", "b", "c"} {
		c.Load(site, fmt.Sprintf("scans/day=2027-01-%02d", day),
			fmt.Sprintf(`SELECT (hash(range, %[1]d) %% 90000)::BIGINT AS parcel, md5(range || '-%[1]d') AS note FROM range(20000)`, len(c.Data)))
	}
}

func window(first, last int) string {
	return fmt.Sprintf("SELECT parcel, count(*) AS n, max(note) AS note FROM scans WHERE day BETWEEN '2027-01-%02d' AND '2027-01-%02d' GROUP BY 1", first, last)
}

// covered checks a job's rows, and gives the share of its input that slices stood for.
func (c cluster) covered(job *api.Job) float64 {
	c.Check(job)
	status, err := c.At("b").Status(c.Context(), job.Id)
	c.Must(err)
	var covered, input int64
	for _, stage := range status.Stages {
		for _, side := range stage.Reuse {
			covered, input = covered+side.ReusedBytes, input+side.InputBytes
		}
	}
	return float64(covered) / float64(max(1, input))
}

func (c cluster) awaitExplained(sql, words string) {
	labtest.Eventually(c.t, func() error {
		if text := c.Do("b", "explain", sql); !strings.Contains(text, words) {
			return fmt.Errorf("explain does not say %q:\n%s", words, text)
		}
		return nil
	})
}

func TestAJobThatRecursGetsSlicesWithinThePolicy(t *testing.T) {
	c := startOnSlowLinks(t)
	c.Do("a", "policy", "--slice-bytes-per-day", "1KiB")
	c.load(1)
	for day := 2; day <= 3; day++ {
		c.load(day)
		if share := c.covered(c.Submit("b", window(day-1, day))); share > 0 {
			t.Fatalf("slices had %v of night %d", share, day)
		}
		c.awaitExplained(window(day, day+1), map[int]string{2: "has recurred yet", 3: "reuses nothing of scans: those loads are new"}[day])
	}
	time.Sleep(2 * 3 * time.Second) // two looks of the slicer
	c.awaitExplained(window(3, 4), "reuses nothing of scans: those loads are new")

	c.Do("a", "policy", "--slice-bytes-per-day", "1GiB")
	c.awaitExplained(window(3, 4), "reuses 1 slice")
	c.load(4)
	if share := c.covered(c.Submit("c", window(3, 4))); share < 0.45 {
		t.Errorf("slices had %v of the third night", share)
	}

	c.Do("a", "drop", "--table", "scans", "--column", "note")
	labtest.Eventually(t, func() error {
		if log, err := os.ReadFile(c.Nodes("a")[0].Log()); !strings.Contains(string(log), "a series is obsolete") {
			return fmt.Errorf("the series of a dropped column stays (%v)", err)
		}
		return nil
	})
}

func TestAJobThatWaitsGetsSlicesWhileTheFirstSiteRestarts(t *testing.T) {
	c := startOnSlowLinks(t)
	c.load(1)
	c.Do("a", "declare", "scans", "--sites", "a,b,c", "--seal-by", "day")
	job := c.Submit("b", window(1, 1))
	labtest.Eventually(t, func() error {
		if c.load(1); !strings.Contains(c.Do("b", "explain", window(1, 1)), "those loads are new") {
			time.Sleep(3 * time.Second)
			return fmt.Errorf("the job has no series after %d loads", len(c.Data))
		}
		return nil
	})
	c.Fault("kill: a/0")()
	c.awaitExplained(window(1, 1), " of scans, for ")
	c.load(1)
	for _, site := range []piece.Site{"a", "b", "c"} {
		c.Do(site, "seal", "scans", "day=2027-01-01")
	}
	if share := c.covered(job); share == 0 {
		t.Error("the job read no slice")
	}
}
