package origin

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// passingFaults are statuses, and 0 for a connection that breaks.
var passingFaults = []int{0, http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusServiceUnavailable}

func failWith(status int, w http.ResponseWriter, r *http.Request) {
	if _, _ = io.Copy(io.Discard, r.Body); status == 0 {
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(status)
}

func TestEachCloudIsAskedAgainAfterAFaultThatMayPass(t *testing.T) {
	inEachCloud(t, func(t *testing.T, fake *fakeCloud, store Store) {
		var faults, status atomic.Int32
		fake.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if faults.Add(-1) < 0 {
				return false
			}
			failWith(int(status.Load()), w, r)
			return true
		})
		for i, fault := range passingFaults {
			status.Store(int32(fault))
			faults.Store(1)
			must(t, openAt(t, store, fmt.Sprint(i)).PutFile(t.Context(), localFiles(t, "rows")[0]))
			faults.Store(1)
			if files, err := placesOf(t, store).List(t.Context(), store.Prefix, isUnderscored); err != nil || len(files) != i+1 || files[i].Size != 4 {
				t.Errorf("after %d, the listing gives %v and %v", fault, files, err)
			}
			faults.Store(1)
			must(t, placesOf(t, store).Read(t.Context(), store.Prefix+"/0", io.Discard))
		}
	})
}

func TestACatalogIsAskedAgainButNoCommitIsRepeated(t *testing.T) {
	for _, fault := range passingFaults {
		var requests atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1) == 1 {
				failWith(fault, w, r)
				return
			}
			fmt.Fprint(w, `{"metadata": {}}`)
		}))
		defer server.Close()
		c := Catalog{Name: "lake", URI: server.URL, Token: "dummy"}.open()
		if _, _, err := c.loadTable(t.Context(), []string{"n"}, "t"); err != nil {
			t.Errorf("after %d: %v", fault, err)
		}
		requests.Store(0)
		if err := c.send(t.Context(), http.MethodPost, "commit", "a change", new(any)); err == nil || requests.Load() != 1 {
			t.Errorf("after %d, a commit was sent %d times, and gave %v", fault, requests.Load(), err)
		}
	}
}

func TestATokenThatACatalogRefusesIsRenewed(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, statusTokenExpired} {
		var given, revoked atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			switch {
			case r.URL.Path == "/v1/oauth/tokens": // expires_in is optional
				fmt.Fprintf(w, `{"access_token": "t%d", "token_type": "bearer"}`, given.Add(1))
			case r.Header.Get("Authorization") == fmt.Sprint("Bearer t", revoked.Load()):
				w.WriteHeader(status)
			default:
				fmt.Fprint(w, `{"metadata": {}}`)
			}
		}))
		defer server.Close()
		c := Catalog{Name: "lake", URI: server.URL, ClientID: "id", ClientSecret: "dummy"}.open()
		for want := range int32(3) {
			if _, _, err := c.loadTable(t.Context(), []string{"n"}, "t"); err != nil || given.Load() != want+1 {
				t.Fatalf("after %d was answered for %d tokens, %d were asked for: %v", status, want, given.Load(), err)
			}
			revoked.Store(given.Load())
		}
	}
}
