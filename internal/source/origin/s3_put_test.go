package origin_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"braid/internal/lab/s3test"
	"braid/internal/lab/tier"
)

// large is more than the 16 MiB that go in one request.
const small, large = 1000, 17 << 20

// An output is parts that are filled with the first byte of its id.
type output struct {
	id    string
	paths []string
}

func newOutput(t *testing.T, id string, sizes ...int) output {
	o, dir := output{id: id}, t.TempDir()
	for i, size := range sizes {
		o.paths = append(o.paths, filepath.Join(dir, fmt.Sprint("part-", i)))
		if err := os.WriteFile(o.paths[i], bytes.Repeat([]byte(id[:1]), size), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return o
}

func (o output) put(t *testing.T, s3 *s3test.Server, prefix string) error {
	store := s3.Store
	store.Prefix += "/" + prefix
	bucket, err := store.Open()
	if err != nil {
		return err
	}
	return bucket.PutFolder(t.Context(), o.id, o.paths)
}

func filesIn(t *testing.T, dir string) map[string]string {
	entries, err := os.ReadDir(dir)
	files := map[string]string{}
	for _, entry := range entries {
		var text []byte
		if text, err = os.ReadFile(filepath.Join(dir, entry.Name())); err != nil {
			break
		}
		files[entry.Name()] = string(text)
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// mustBeAt demands just its parts and the marker.
func (o output) mustBeAt(t *testing.T, s3 *s3test.Server, prefix string) {
	t.Helper()
	got, want := filesIn(t, s3.Save(t, prefix+"/")), filesIn(t, filepath.Dir(o.paths[0]))
	if want["_SUCCESS"] = ""; !maps.Equal(got, want) {
		t.Errorf("%s has %v, which is not just output %s with its marker", prefix, slices.Sorted(maps.Keys(got)), o.id)
	}
}

// commits reports whether a request makes an object appear.
func commits(r *http.Request) bool {
	return r.Method == http.MethodPut && !r.URL.Query().Has("uploadId") || r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
}

// race lets both writers find the prefix empty and reach their first commit. The second's goes on once the first writer has ended.
func race(t *testing.T, s3 *s3test.Server, prefix string, first, second output) (firstErr, secondErr error) {
	reached, release := make(chan struct{}), make(chan struct{})
	var held atomic.Bool
	s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if commits(r) && !held.Swap(true) {
			close(reached)
			<-release
		}
		pass.ServeHTTP(w, r)
	})
	var writers sync.WaitGroup
	writers.Go(func() { secondErr = second.put(t, s3, prefix) })
	<-reached
	firstErr = first.put(t, s3, prefix)
	close(release)
	writers.Wait()
	return firstErr, secondErr
}

func TestOfTwoOutputsThatRaceForAPrefixOneIsThereWhole(t *testing.T) {
	tier.Slow(t)
	s3 := s3test.Start(t)
	for i, sizes := range [][2][]int{{{small}, {small, small}}, {{large}, {large}}, {{small, large, small}, {large}}, {{large}, {small, large}}} {
		winner, loser, prefix := newOutput(t, "winner", sizes[0]...), newOutput(t, "loser", sizes[1]...), fmt.Sprint("race", i)
		if won, lost := race(t, s3, prefix, winner, loser); won != nil || lost == nil || !strings.Contains(lost.Error(), "is not of this output") {
			t.Errorf("parts of %v: the first gave %v, and the second %v", sizes, won, lost)
		}
		winner.mustBeAt(t, s3, prefix)
		if err := loser.put(t, s3, prefix); err == nil {
			t.Errorf("parts of %v: the second succeeded when it was repeated", sizes)
		}
		winner.mustBeAt(t, s3, prefix)
	}
}

func TestTwoWritersOfOneOutputBothSucceed(t *testing.T) {
	tier.Slow(t)
	s3 := s3test.Start(t)
	for i, size := range []int{small, large} {
		o, prefix := newOutput(t, "same", size, small), fmt.Sprint("twins", i)
		if first, second := race(t, s3, prefix, o, o); first != nil || second != nil {
			t.Errorf("with %d bytes they gave %v and %v", size, first, second)
		}
		o.mustBeAt(t, s3, prefix)
	}
}

func TestAWriteThatLandsAndIsAnswered500Counts(t *testing.T) {
	tier.Slow(t)
	s3, o := s3test.Start(t), newOutput(t, "out", small, large)
	var failed sync.Map
	s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
		if !commits(r) {
			pass.ServeHTTP(w, r)
		} else if _, again := failed.LoadOrStore(s3test.KeyOf(r), true); again {
			pass.ServeHTTP(w, r)
		} else {
			pass.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	if err := o.put(t, s3, "out"); err != nil {
		t.Error(err)
	}
	o.mustBeAt(t, s3, "out")
}

// To the store, a writer that was killed is one none of whose further requests arrive.
func TestAnUploadIsRepeatedWhereverItStopped(t *testing.T) {
	tier.Slow(t)
	s3, o, other := s3test.Start(t), newOutput(t, "out", small, large, small), newOutput(t, "another", small, large, small)
	for allowed, ended := int32(1), false; !ended; allowed++ {
		var requests atomic.Int32
		s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			if requests.Add(1) <= allowed {
				pass.ServeHTTP(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusForbidden)
		})
		prefix := fmt.Sprint("after", allowed)
		ended = o.put(t, s3, prefix) == nil
		s3.Intercept(nil)
		left := filesIn(t, s3.Save(t, prefix+"/"))
		if _, marked := left["_SUCCESS"]; marked != ended {
			t.Errorf("after %d requests the prefix has a marker: %v", allowed, marked)
		}
		if len(left) > 0 && other.put(t, s3, prefix) == nil {
			t.Errorf("after %d requests another output was written there", allowed)
		}
		if err := o.put(t, s3, prefix); err != nil {
			t.Errorf("after %d requests: %v", allowed, err)
		}
		o.mustBeAt(t, s3, prefix)
	}
}

func TestAFolderIsNotMarkedIfAnotherProgramHasChangedIt(t *testing.T) {
	tier.Slow(t)
	s3, o, strange := s3test.Start(t), newOutput(t, "out", small, small), newOutput(t, "strange", small).paths[0]
	for prefix, change := range map[string]func(){
		"added":    func() { s3.Put(t, "added/part-7", strange) },
		"sooner":   func() { s3.Put(t, "sooner/part-1", strange) },
		"replaced": func() { s3.Put(t, "replaced/part-0", strange) },
		"removed":  func() { s3.Remove(t, "removed/part-0") },
	} {
		s3.Intercept(func(w http.ResponseWriter, r *http.Request, pass http.Handler) {
			if commits(r) && strings.HasSuffix(s3test.KeyOf(r), "part-1") {
				change()
			}
			pass.ServeHTTP(w, r)
		})
		err := o.put(t, s3, prefix)
		left := filesIn(t, s3.Save(t, prefix+"/"))
		_, marked := left["_SUCCESS"]
		if kept := slices.Contains(slices.Collect(maps.Values(left)), strings.Repeat("s", small)); err == nil || marked || kept == (prefix == "removed") {
			t.Errorf("%s: got %v, and the prefix has %v", prefix, err, slices.Sorted(maps.Keys(left)))
		}
	}
	s3.Put(t, "marked/_SUCCESS", strange)
	if err := o.put(t, s3, "marked"); err == nil || len(filesIn(t, s3.Save(t, "marked/"))) != 1 {
		t.Errorf("beside another's marker: %v", err)
	}
}
