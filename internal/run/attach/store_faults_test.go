package attach_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"braid/internal/kernel"
	"braid/internal/lab/s3test"
)

func answerWith(to http.ResponseWriter, status int, code string) {
	to.WriteHeader(status)
	fmt.Fprintf(to, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

// breakOff sends an answer's headers and the first half of its body.
func breakOff(to http.ResponseWriter, r *http.Request, pass http.Handler) {
	whole := httptest.NewRecorder()
	pass.ServeHTTP(whole, r)
	maps.Copy(to.Header(), whole.Header())
	to.Write(whole.Body.Bytes()[:whole.Body.Len()/2])
	to.(http.Flusher).Flush()
	panic(http.ErrAbortHandler)
}

// writeNumbered puts files of one row each into the store. Their kg are 1 to count.
func (w *world) writeNumbered(count int) (keys []string) {
	for i := 1; i <= count; i++ {
		keys = append(keys, fmt.Sprintf("scans/%04d.csv", i))
		w.write(keys[i-1], fmt.Sprintf("kg\n%d\n", i))
	}
	return keys
}

const sumOfKg = "SELECT sum(kg)::BIGINT AS n FROM scans"

func TestAFailedRequestCostsOnlyItsOwnFile(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("scans/first.csv", "kg\n0\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	keys := w.writeNumbered(10)
	cut, throttled := keys[8], keys[9]
	const cuts, throttles = 3, 7 // more than one for each node, and than the client library's own tries
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		switch key := s3test.KeyOf(r); {
		case key == cut && w.s3.Reads(key) <= cuts:
			breakOff(to, r, pass)
		case key == throttled && w.s3.Reads(key) <= throttles:
			answerWith(to, http.StatusServiceUnavailable, "SlowDown")
		default:
			pass.ServeHTTP(to, r)
		}
	})
	w.counts(sumOfKg, 55)
	for _, key := range keys {
		if got, want := w.s3.Reads(key), 1+map[string]int{cut: cuts, throttled: throttles}[key]; got != want {
			t.Errorf("%s was asked for %d times, want %d", key, got, want)
		}
	}

	// A file that changes between two tries is listed again, and counts once, in its new version.
	const changing = "scans/changing.csv"
	w.write(changing, "kg\n1000\n2000\n")
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		if s3test.KeyOf(r) == changing && w.s3.Reads(changing) == 1 {
			defer w.write(changing, "kg\n3000\n4000\n")
			breakOff(to, r, pass)
		}
		pass.ServeHTTP(to, r)
	})
	w.counts(sumOfKg, 7055)
}

// The proxy cannot tell nodes apart. So it refuses one file twice, and a refusal is not repeated by the node that got it.
func TestALotThatANodeIsRefusedGoesToAnother(t *testing.T) {
	t.Parallel()
	w := start(t)
	w.write("scans/first.csv", "kg\n0\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	const count = kernel.FilesAtOnce + 1
	keys := w.writeNumbered(count)
	alone := keys[count-1] // in the second lot
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		if s3test.KeyOf(r) == alone && w.s3.Reads(alone) <= 2 {
			answerWith(to, http.StatusForbidden, "RequestTimeTooSkewed")
		} else {
			pass.ServeHTTP(to, r)
		}
	})
	w.counts(sumOfKg, count*(count+1)/2)
	for _, key := range keys {
		if got, want := w.s3.Reads(key), 1+map[string]int{alone: 2}[key]; got != want {
			t.Fatalf("%s was asked for %d times, want %d", key, got, want)
		}
	}
}

// archive has the store refuse to read some objects until the next call. If cold, its listings give their class too.
func (w *world) archive(cold bool, keys ...string) {
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		switch key := s3test.KeyOf(r); {
		case slices.Contains(keys, key):
			answerWith(to, http.StatusForbidden, "InvalidObjectState")
		case key == "" && cold:
			page := httptest.NewRecorder()
			pass.ServeHTTP(page, r)
			fmt.Fprint(to, strings.ReplaceAll(page.Body.String(), ">STANDARD<", ">GLACIER<")) // the others have been restored
		default:
			pass.ServeHTTP(to, r)
		}
	})
}

func TestAttachNamesAnArchivedObjectAtOnce(t *testing.T) {
	t.Parallel()
	w := start(t)
	keys := w.writeNumbered(3)
	for i, cold := range []bool{false, true} {
		w.archive(cold, keys[1])
		w.refused("a", "s3://logs/scans/0002.csv is archived .*restore it.*repeat `braid attach`", "attach", "scans", "s3://logs/scans")
		if got := w.s3.Reads(keys[1]); got != i+1 {
			t.Errorf("%d commands have asked for the object %d times", i+1, got)
		}
	}
	w.refused("c", "does not exist", "sql", sumOfKg)
	w.archive(true)
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.counts(sumOfKg, 6)
}

func TestAnArchivedObjectHoldsOnlyTheJobsThatMayReadIt(t *testing.T) {
	t.Parallel()
	w := start(t)
	const warm, old, beside = "scans/day=2024-03-02/a.csv", "scans/day=2024-03-01/old.csv", "scans/day=2024-03-01/beside.csv"
	const ofWarm, named = sumOfKg + " WHERE day = '2024-03-02'", " is archived (?s:.*)restore it"
	w.write(warm, "kg\n1\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.write(old, "kg\n10\n")
	w.write(beside, "kg\n100\n")
	w.write("scans/day=2024-03-02/b.csv", "kg\n2\n")
	w.archive(false, old)
	w.counts(ofWarm, 3)
	w.counts(ofWarm, 3)
	w.refused("c", "the deadline passed while site a", "sql", "--deadline", "1s", sumOfKg+" WHERE day = '2024-03-01'")
	w.refused("a", old+named, "attach", "scans", "s3://logs/scans")
	job := w.Submit("c", sumOfKg)
	w.waits(job, old+named)
	w.archive(false)
	if got := w.Do("c", "get", w.Wait(job).Id, "-"); got != "n\n113\n" {
		t.Errorf("once the object was restored, the job gave %q", got)
	}
	if got := w.s3.Reads(beside); got != 1 {
		t.Errorf("the file beside it was read %d times", got)
	}

	// One that is deleted before it was ever read is lost like any other file.
	const late = "scans/day=2024-03-01/late.csv"
	w.write(late, "kg\n1000\n")
	w.archive(true, late)
	w.holds(sumOfKg, late+named)
	w.s3.Remove(t, late)
	w.holds(sumOfKg, incomplete+" in day=2024-03-01")
	w.counts(ofWarm, 3)
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.counts(sumOfKg, 113)

	// Converted text needs its object again only if the site loses every copy.
	w.archive(false, old)
	w.counts(sumOfKg, 113)
	restart := w.Fault("kill: a")
	for _, n := range w.Nodes("a") {
		w.Must(os.RemoveAll(filepath.Join(n.Data, "store")))
	}
	restart()
	w.counts(ofWarm, 3)
	w.holds(sumOfKg, old+named)
	w.archive(false)
	w.counts(sumOfKg, 113)
}

func TestAJobNamesAParquetFileThatWasArchivedAfterItsListing(t *testing.T) {
	t.Parallel()
	w := startAttached(t)
	w.archive(true, slow)
	w.check("scans", "SELECT sum(v)::DOUBLE FROM scans WHERE day = '2027-01-05'")
	job := w.Submit("c", byDay)
	w.waits(job, slow+" is archived .*restore it")
	w.archive(true)
	w.Check(job)
}

func TestEmptyFolderMarkersArePassedOver(t *testing.T) {
	t.Parallel()
	w := start(t)
	const marker = "scans/depot=a_$folder$"
	w.write("scans/depot=a/0.csv", "kg\n1\n")
	w.write(marker, "")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	w.write("scans/depot=b/0.csv", "kg\n2\n")
	w.write("scans/depot=b_$folder$", "")
	w.counts(sumOfKg, 3)
	w.Do("b", "load", "copy", w.shared+"/scans")
	w.Do("b", "load", "globbed", w.shared+"/scans/depot=a", filepath.Join(w.shared, marker))
	w.counts("SELECT count(*) AS n FROM copy", 2)
	w.counts("SELECT count(*) AS n FROM globbed", 1)

	w.write(marker, "kg\n4\n") // it may hold rows
	w.refused("c", "its name does not say its format", "sql", sumOfKg)
	w.refused("b", "its name does not say its format", "load", "again", w.shared+"/scans")
}
