package residency

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
	"braid/internal/lab/scenario"
)

const byEmail = "SELECT email, count(*) AS n, max(account) AS account FROM customers c JOIN orders ON c.id = customer GROUP BY 1"

func TestMarkedValuesStayThroughFaultsRepairsAndADrain(t *testing.T) {
	w := start(t)
	w.step("load", func(w world) {
		w.declare("customers")
		w.loadAll()
		w.declare("few")
		w.load("a", "few", customers(true, 0, 3000))
		w.ask("sql", "CREATE TABLE stg AS FROM customers")
	})
	for _, site := range []string{"a", "c", "e"} {
		w.step("kill "+site, func(w world) {
			resume := w.Fault("pause: d") // so the job cannot end first
			job := w.Submit("e", byEmail)
			restart := w.Fault("kill: " + site)
			resume()
			restart()
			w.check(job, byEmail, "b")
		})
	}
	w.step("one site is left", func(w world) {
		restartB, restartC := w.Fault("kill: b"), w.Fault("kill: c")
		job, client := w.Submit("e", "FROM few"), w.At("e")
		labtest.Eventually(w.t, func() error {
			status, err := client.Status(w.Context(), job.Id)
			if err == nil && status.Job.Ended != nil {
				w.t.Fatalf("the job did not wait: %v", status)
			} else if err == nil && !strings.Contains(status.Waiting, "must stay at") {
				err = fmt.Errorf("the job does not say what it waits for: %v", status)
			}
			return err
		})
		restartC()
		w.check(job, job.Sql, "c")
		restartB()
	})
	w.step("repair", func(w world) {
		out, err := w.At("e").FindOutput(w.Context(), &api.OutputRequest{Job: "stg"})
		w.Must(err)
		lost := out.Parts[0].Sites[0]
		restart := w.Fault("kill: " + lost)
		labtest.Eventually(w.t, func() error {
			_, err := w.try("lost", lost)
			return err
		})
		labtest.Eventually(w.t, func() error {
			if out, err = w.At("e").FindOutput(w.Context(), &api.OutputRequest{Job: "stg"}); err == nil && len(out.Parts[0].Sites) < 3 {
				err = fmt.Errorf("the part is at %v", out.Parts[0].Sites)
			}
			return err
		})
		restart()
		w.awaitCopies("stg", region)
	})
	w.step("drain", func(w world) {
		w.refused("d cannot be the heir of a", "drain", "a", "--to", "d")
		w.ask("drain", "a", "--to", "c")
		w.refused("first add one", "drain", "b", "--to", "c")
		w.awaitCopies("stg", "b,c")
		w.run(byEmail, "", "b")
	})
	w.checkMemory()
}

// The region's own links are slow, and then one is down, so a relay outside would pay. Slow links also bring on the costlier savings.
func TestNoMarkedValueIsRelayedOutside(t *testing.T) {
	w := start(t, scenario.FullMesh(labtest.Sites(5, 1), 50, 4)...)
	w.step("load", func(w world) {
		w.declare("customers")
		w.loadAll()
	})
	for _, link := range []string{"a, b", "a, c", "b, c"} {
		w.Fault("link: [" + link + "], mbps: 3")
	}
	for _, shape := range shapes {
		if shape.slowLinks {
			w.step(shape.name, func(w world) { w.run(shape.sql, shape.placement, "c") })
		}
	}
	w.Fault("link: [a, b], mbps: 0")
	w.step("a link is down", func(w world) { w.run(byEmail, "", "c") })
	w.checkMemory()
}

func TestALateRuleSaysWhatHasLeftAndBringsItBack(t *testing.T) {
	w := start(t)
	w.load("a", "customers", customers(true, 0, 20000))
	// Site d has far more rows, so they stay there, and the marked ones are sorted in among them.
	w.load("d", "prospects", customers(false, 0, 200000))
	w.Do("e", "sql", "--placement", "single", "CREATE TABLE stg AS FROM (FROM customers UNION ALL FROM prospects) ORDER BY id")
	w.Do("e", "sql", "--placement", "single", "CREATE TABLE second AS SELECT email AS contact, count(*) AS n FROM stg GROUP BY 1")
	w.Do("e", "sql", "INSERT INTO second SELECT email, 1 FROM customers WHERE id < 10")
	w.load("d", "orders", "SELECT range AS customer FROM range(1000)")
	marksInStores := func() (found []string) {
		for _, site := range outside {
			_ = filepath.WalkDir(filepath.Join(w.Nodes(string(site))[0].Data, "store"), func(path string, _ fs.DirEntry, _ error) error {
				if coding, _ := searchFile(path); coding != "" { // it may be a folder, or have gone
					found = append(found, path)
				}
				return nil
			})
		}
		return found
	}
	if len(marksInStores()) == 0 {
		t.Fatal("nothing has left before the rule")
	}
	resume := w.Fault("pause: d") // so the job cannot end
	running, client := w.Submit("e", byEmail), w.At("e")
	labtest.Eventually(t, func() error {
		status, err := client.Status(w.Context(), running.Id)
		if err == nil && len(status.Stages) == 0 {
			err = fmt.Errorf("the job has not begun: %v", status)
		}
		return err
	})
	said := w.declare("customers")
	resume()
	for _, words := range []string{"least and greatest values", "which are being moved", "earlier jobs", "have started again", "not confirmed"} {
		if !strings.Contains(said, words) {
			t.Errorf("the declaration does not say %q:\n%s", words, said)
		}
	}
	w.check(running, byEmail, "b")
	w.awaitCopies("stg", region)
	w.awaitCopies("second", region)
	w.refused("must stay at a, b, c", "sql", "FROM second")
	labtest.Eventually(t, func() error {
		if found := marksInStores(); len(found) > 0 {
			return fmt.Errorf("marked values are still in %v", found)
		}
		return nil
	})
	if said := w.declare("customers"); strings.Contains(said, "being moved") || strings.Contains(said, "least and greatest") {
		t.Errorf("the repeated declaration says:\n%s", said)
	}
}
