package origin

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestEachCloudIsAskedAgainAfterOne503(t *testing.T) {
	inEachCloud(t, func(t *testing.T, fake *fakeCloud, store Store) {
		var isBusy atomic.Bool
		fake.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if !isBusy.Swap(false) {
				return false
			}
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		})
		isBusy.Store(true)
		must(t, openAt(t, store, "a").PutFile(t.Context(), localFiles(t, "rows")[0]))
		isBusy.Store(true)
		if files, err := placesOf(t, store).List(t.Context(), store.Prefix, isUnderscored); err != nil || len(files) != 1 || files[0].Size != 4 {
			t.Errorf("the listing gives %v and %v", files, err)
		}
		isBusy.Store(true)
		must(t, placesOf(t, store).Read(t.Context(), store.Prefix+"/a", io.Discard))
	})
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
