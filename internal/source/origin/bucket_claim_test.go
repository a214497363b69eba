package origin_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"braid/internal/lab/s3test"
	"braid/internal/lab/tier"
)

func TestTwoOutputsAreKeptApartInAStoreThatIgnoresTheConditionOnAWrite(t *testing.T) {
	tier.Slow(t)
	s3, outputs := s3test.Start(t), []output{newOutput(t, "first", small, small), newOutput(t, "second", small, small)}
	// The first writer is held at a write until the second has ended.
	for prefix, heldAt := range map[string]string{"any": "", "part": "part-0", "marker": "_SUCCESS"} {
		reached, release := make(chan struct{}), make(chan struct{})
		var held atomic.Bool
		s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			if commits(r) && strings.HasSuffix(s3test.KeyOf(r), heldAt) && !held.Swap(true) {
				close(reached)
				<-release
			}
			if commits(r) { // the condition is signed, so it is made to hold
				s3.Remove(t, s3test.KeyOf(r))
			}
			pass.ServeHTTP(w, r)
		})
		first := make(chan error)
		go func() { first <- outputs[0].put(t, s3, prefix) }()
		<-reached
		second := outputs[1].put(t, s3, prefix)
		close(release)
		mustHaveOneWinner(t, s3, prefix, outputs, <-first, second)
	}
}

func TestOfTwoOutputsThatSeeEachOthersClaimsOneIsWritten(t *testing.T) {
	tier.Slow(t)
	s3, outputs := s3test.Start(t), []output{newOutput(t, "first", small), newOutput(t, "second", small)}
	var commitsMade atomic.Int32
	var claimed sync.WaitGroup
	claimed.Add(2)
	s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if r.URL.Query().Has("list-type") {
			claimed.Wait()
		}
		if pass.ServeHTTP(w, r); commits(r) && commitsMade.Add(1) <= 2 {
			claimed.Done()
		}
	})
	first := make(chan error)
	go func() { first <- outputs[0].put(t, s3, "tie") }()
	second := outputs[1].put(t, s3, "tie")
	mustHaveOneWinner(t, s3, "tie", outputs, <-first, second)
}

func mustHaveOneWinner(t *testing.T, s3 *s3test.Server, prefix string, outputs []output, first, second error) {
	t.Helper()
	if (first == nil) == (second == nil) {
		t.Errorf("%s: the first writer gave %v, and the second %v", prefix, first, second)
	} else if first == nil {
		outputs[0].mustBeAt(t, s3, prefix)
	} else {
		outputs[1].mustBeAt(t, s3, prefix)
	}
}

func TestALargePartCountsThoughTheStoreNamesNoVersionForIt(t *testing.T) {
	tier.Slow(t)
	s3, o := s3test.Start(t), newOutput(t, "out", large)
	s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if !commits(r) || r.Method != http.MethodPost {
			pass.ServeHTTP(w, r)
			return
		}
		pass.ServeHTTP(httptest.NewRecorder(), r)
		_, _ = w.Write([]byte("<CompleteMultipartUploadResult><Bucket>" + s3test.Bucket + "</Bucket></CompleteMultipartUploadResult>"))
	})
	if err := o.put(t, s3, "out"); err != nil {
		t.Error(err)
	}
	o.mustBeAt(t, s3, "out")
}
