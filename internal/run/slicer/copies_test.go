package slicer_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
)

// logged counts the lines of all nodes' logs that have some words.
func (c cluster) logged(words string) (lines int) {
	for _, node := range c.Nodes("") {
		log, err := os.ReadFile(node.Log())
		c.Must(err)
		lines += strings.Count(string(log), words)
	}
	return lines
}

func (c cluster) awaitLogged(words string, lines int) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		if got := c.logged(words); got < lines {
			return fmt.Errorf("the logs say %q %d times, and not %d", words, got, lines)
		}
		return nil
	})
}

func (c cluster) refuses(words string, args ...string) {
	c.t.Helper()
	if said, err := c.Braid(c.Context(), "a", args...); err == nil || !strings.Contains(said+err.Error(), words) {
		c.t.Errorf("braid %v is not refused with %q: %s (%v)", args, words, said, err)
	}
}

func (c cluster) awaitDoctor(pattern string) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		if said, _ := c.Braid(c.Context(), "a", "doctor"); !regexp.MustCompile(pattern).MatchString(said) {
			return fmt.Errorf("the doctor does not say %q:\n%s", pattern, said)
		}
		return nil
	})
}

// awaitCopied waits until so many sides of a job read nothing but copies. Every job that it tries must give the right rows.
func (c cluster) awaitCopied(sql string, sides int) {
	c.t.Helper()
	c.awaitCopiedBetween(sql, sides, func(int) {})
}

// awaitMoved is awaitCopied for copies that may be moving to other homes. That is no repair, and is meant to yield to
// users' jobs. So after a job that found a slice astray, the next one waits until another slice has been made.
func (c cluster) awaitMoved(sql string, sides int) {
	c.t.Helper()
	c.awaitCopiedBetween(sql, sides, func(made int) { c.awaitLogged("a slice is made", made+1) })
}

// awaitCopiedBetween calls a function after each job that fell short, with the number of slices made before that job.
func (c cluster) awaitCopiedBetween(sql string, sides int, between func(made int)) {
	c.t.Helper()
	labtest.Eventually(c.t, func() error {
		made := c.logged("a slice is made")
		if text := c.Do("b", "explain", sql); strings.Count(text, "reads the copy of") != sides || strings.Contains(text, "the rest") {
			return fmt.Errorf("not all is copied:\n%s", text)
		} else if share := c.covered(c.Submit("b", sql)); share != 1 { // a slice may be astray, and about to be made again
			between(made)
			return fmt.Errorf("copies had %v of the job's input", share)
		}
		return nil
	})
}

func TestADeclaredCopyFollowsItsTable(t *testing.T) {
	c := start(t)
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	c.awaitDoctor("scans will be copied once a site has loaded")
	c.load(1)
	c.awaitCopied(window(1, 1), 1)

	// Most of the new rows have one key, or none. The earlier rows are not sent again for the new column.
	made := c.logged("a slice is made")
	c.Load("a", "scans/day=2027-01-01", "SELECT [7, 7, 7, NULL, range][1 + range % 5] AS parcel, md5(range || 'hot') AS note, range AS kg FROM range(60000)")
	c.awaitCopied("SELECT parcel, max(note) AS note, sum(kg) AS kg FROM scans GROUP BY 1", 1)
	if again := c.logged("a slice is made") - made; again != 1 {
		t.Errorf("one load took %d slices", again)
	}

	c.Do("a", "declare", "scans", "--stay-in", "a,b", "--columns", "kg")
	c.awaitCopied(window(1, 1), 1)
	c.Do("a", "declare", "scans", "--stay-in", "a,b", "--columns", "parcel")
	c.awaitDoctor("scans cannot be copied by parcel, as was declared: values of scans must stay")
	c.refuses("must stay at a, b", "declare", "scans", "--copy-by", "parcel")
	c.Do("a", "declare", "scans", "--end-stay-in")
	c.awaitCopied("SELECT parcel, max(note) AS note, sum(kg) AS kg FROM scans GROUP BY 1", 1)

	c.refuses("it has no column parcl", "declare", "scans", "--copy-by", "parcl")
	c.refuses("named twice", "declare", "scans", "--copy-by", "parcel,PARCEL")
	c.refuses("is empty", "declare", "scans", "--copy-by", "")
	obsolete := c.logged("a copy is obsolete")
	c.Do("a", "declare", "scans", "--end-copy-by")
	c.awaitLogged("a copy is obsolete", obsolete+1)
	if share := c.covered(c.Submit("b", window(1, 1))); share != 0 {
		t.Errorf("a copy that was ended had %v of a job's input", share)
	}
}

func TestACopySurvivesFaults(t *testing.T) {
	t.Parallel()
	c := cluster{labtest.Start(t, labtest.Sites(5, 1)), t} // d and e have no rows
	c.Do("a", "policy", "--dark-site", "2s")
	c.load(1)

	publishing := c.Hold(crash.BeforePublish)
	c.Do("a", "declare", "scans", "--copy-by", "parcel")
	publishing.Await()
	replaced := c.Data[1]
	c.Must(os.Remove(replaced.Files[0]))
	c.Must(oracle.Write(replaced.Files[0], "SELECT range AS parcel, md5(range || 'corrected') AS note FROM range(20000)"))
	c.Do(replaced.Site, "load", "--replace", "scans", filepath.Clean(replaced.Dir))
	publishing.Release()
	c.Check(c.Submit("c", window(1, 1)))
	c.awaitCopied(window(1, 1), 1)

	// Every site that is lost may be a home, and one is lost in the middle of a wave.
	reducing := c.Hold(crash.TaskBegun("reduce"))
	c.load(1)
	reducing.Await()
	c.Fault("kill: d")
	reducing.Release()
	c.awaitCopied(window(1, 1), 1)
	c.Fault("kill: e")
	c.Check(c.Submit("c", window(1, 1)))
	labtest.Eventually(t, func() error { // Jobs go on even while a lost slice has been dropped and not yet made again.
		if share := c.covered(c.Submit("b", window(1, 1))); share != 1 {
			return fmt.Errorf("copies had %v of the job's input", share)
		}
		return nil
	})
	c.awaitCopied(window(1, 1), 1)
}

func TestBraidChoosesKeysAndJoinsTheirFamilies(t *testing.T) {
	c := startOnSlowLinks(t)
	load := func() {
		for _, site := range []piece.Site{"a", "b", "c"} {
			for table, key := range map[string]string{"scans": "parcel", "bookings": "number"} {
				c.Load(site, table, fmt.Sprintf("SELECT hash(range, %d) %% 900000 AS %s, range %% 5 AS depot, md5(range || '-%[1]d') AS note FROM range(20000)", len(c.Data), key))
			}
		}
	}
	const join = "SELECT parcel, number, s.note AS scanned, b.note AS booked FROM scans s FULL JOIN bookings b ON parcel = number"
	load()
	for _, table := range [][2]string{{"scans", "parcel"}, {"bookings", "number"}} {
		c.Do("a", "declare", table[0], "--copy-by", table[1])
	}
	c.awaitMoved(join, 2)
	c.awaitLogged("a copy moves to the homes", 1)
	c.awaitLogged("a slice is made", 3)
	c.awaitMoved(join, 2)

	c.Do("a", "declare", "scans", "--end-copy-by")
	c.Do("a", "declare", "bookings", "--end-copy-by")
	c.awaitLogged("a copy is obsolete", 2)
	c.awaitDoctor(`(?s)a copy of bookings by number would spare.*a copy of scans by parcel would spare`)
	c.Do("a", "policy", "--copies", "auto")
	load()
	c.awaitMoved(join, 2)
	c.awaitDoctor("scans is copied by parcel")
	if moves := c.logged("a copy moves to the homes"); moves != 1 {
		t.Errorf("copies moved %d times, although their join was known when they began again", moves)
	}
	c.Do("a", "policy", "--copies", "declared")
	c.awaitLogged("a copy is obsolete", 4)

	// The planner takes this rollup for small, and is never told its size.
	c.Load("a", "notes", "SELECT hash(range) AS parcel, md5(range::VARCHAR) AS note FROM range(30000)")
	c.Load("b", "notes", "SELECT hash(range) AS parcel, md5(range || 'b') AS note FROM range(30000)")
	c.Do("a", "submit", "--wait", "--name", "last_notes", "SELECT parcel, max(note) AS note FROM notes WHERE note LIKE '%a%' AND note LIKE '%b%' AND note LIKE '%c%' GROUP BY 1")
	c.awaitDoctor("a copy of notes by parcel would spare")
}
