package budget

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// reserving begins a reservation, and gives a function that says whether it has been granted.
func reserving(t *testing.T, h *Hold, bytes int) (granted func() bool) {
	done := make(chan error, 1)
	go func() {
		if err := h.Reserve(t.Context(), bytes); err == nil {
			done <- nil
		}
	}()
	synctest.Wait()
	return func() bool {
		synctest.Wait()
		return len(done) > 0
	}
}

func TestWorkWaitsInOrderAndHoldsUpNoOtherKindOrUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, loads := new(Budgets), NewKind()
		first, huge := b.Hold("ada", loads), b.Hold("ada", loads)
		first.Settle(1 << 20)
		hugeGranted, lastGranted := reserving(t, huge, 4*Limit), reserving(t, b.Hold("ada", loads), 1)
		b.Hold("ada", Rows).Settle(largest)
		b.Hold("ada", Rows).Settle(largest)
		if time.Sleep(time.Hour); hugeGranted() || lastGranted() {
			t.Fatal("a request did not wait for its turn")
		}
		if !reserving(t, b.Hold("ada", NewKind()), 32<<20)() || !reserving(t, b.Hold("bob", loads), largest)() {
			t.Fatal("other work waits too")
		}
		if first.Release(); !hugeGranted() || lastGranted() {
			t.Fatal("a request that is larger than the budget must run, and alone")
		}
		if huge.Release(); !lastGranted() {
			t.Fatal("the last request never ran")
		}
	})
}

func TestAResultIsRefusedOnlyOnceNoClientTakesRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := new(Budgets), time.Now()
		slow := b.Hold("ada", Rows)
		slow.Settle(largest)
		b.Hold("ada", Rows).Settle(largest)
		slow.Moved()
		go func() {
			for ; time.Since(began) < time.Hour; time.Sleep(time.Second) {
				slow.Moved()
			}
		}()
		err := b.Hold("ada", Rows).ReserveRows(t.Context(), 1<<20, 1)
		if waited := time.Since(began); !errors.Is(err, ErrFull) || waited < time.Hour || waited > time.Hour+2*stallLimit {
			t.Errorf("after %v: %v", waited, err)
		}
	})
}

// Each job's watcher waits for all the loaders, and each session holds rows while it calls the API for more.
func TestANightUnderOneTokenIsNeitherRefusedNorStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, begin, renew, watch, read := new(Budgets), NewKind(), NewKind(), NewKind(), NewKind()
		holding := func(kind *Kind, bytes int, work func(*Hold)) {
			h := b.Hold("night", kind)
			defer h.Release()
			if err := h.Reserve(t.Context(), bytes); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
			work(h)
		}
		var loaders, jobs sync.WaitGroup
		for i := range 100 {
			loaders.Go(func() { holding(begin, (1+i*i/8)<<20, func(*Hold) { holding(renew, 256<<10, func(*Hold) {}) }) })
		}
		for range 200 {
			jobs.Go(func() {
				holding(Sessions, 1<<20, func(session *Hold) {
					holding(watch, 1<<20, func(*Hold) { loaders.Wait() })
					session.Moved() // as ReserveRows does
					holding(Rows, 24<<20, func(*Hold) { holding(read, 2<<20, (*Hold).Moved) })
				})
			})
		}
		if jobs.Wait(); b.byUser["night"].total != 0 {
			t.Errorf("%d bytes were never given back", b.byUser["night"].total)
		}
	})
}

func ada(context.Context) string { return "ada" }

func TestAStalledRequestHoldsNoRoomAndArrivesWhole(t *testing.T) {
	b, dir, sent := new(Budgets), t.TempDir(), make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	cost := Cost{Request: len(sent), Dir: func() (string, error) { return os.MkdirTemp(dir, "") }}
	handler := b.Handler(cost, ada, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	body, sender := io.Pipe()
	go func() {
		defer sender.Close()
		_, _ = sender.Write(sent[:2<<20])
		if a := b.Hold("ada", Rows).account; a.total > 0 || a.hasWaiters() {
			t.Error("a request has room before it has come")
		}
		_, _ = sender.Write(sent[2<<20:])
	}()
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/", body))
	if left, _ := os.ReadDir(dir); !bytes.Equal(answer.Body.Bytes(), sent) || len(left) > 0 {
		t.Errorf("the handler got %d bytes, and %v is left", answer.Body.Len(), left)
	}
}

func TestARequestThatTheDiskChangesIsNotHandled(t *testing.T) {
	b := &body{Reader: http.NoBody}
	defer b.Close()
	if err := b.store(bytes.NewReader(make([]byte, 1000)), func() (string, error) { return t.TempDir(), nil }); err != nil {
		t.Fatal(err)
	}
	if _, err := b.file.WriteAt([]byte{1}, 7); err != nil {
		t.Fatal(err)
	}
	if _, err := io.CopyN(io.Discard, b, 1000); err == nil {
		t.Error("it was read without an error")
	}
}

// A deaf client takes nothing, so a write to it ends only with its deadline.
type deaf struct {
	http.ResponseWriter
	cut chan struct{}
}

func (d deaf) Write([]byte) (int, error) {
	<-d.cut
	return 0, os.ErrDeadlineExceeded
}

func (d deaf) SetWriteDeadline(time.Time) error {
	close(d.cut)
	return nil
}

func TestAnUnreadAnswerIsCutOffOnlyWhenOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := new(Budgets).Handler(Cost{Answer: largest, Lists: true}, ada, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("rows")) }))
		first, second := deaf{httptest.NewRecorder(), make(chan struct{})}, httptest.NewRecorder()
		go handler.ServeHTTP(first, httptest.NewRequest(http.MethodGet, "/", nil))
		select {
		case <-first.cut:
			t.Fatal("it was cut off for nobody's sake")
		case <-time.After(time.Minute):
		}
		if handler.ServeHTTP(second, httptest.NewRequest(http.MethodGet, "/", nil)); second.Body.String() != "rows" {
			t.Errorf("the next call got %q", second.Body)
		}
	})
}
