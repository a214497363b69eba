package attach_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"braid/internal/base/piece"
)

func TestAJobListsOnlyTheDatesThatItCanRead(t *testing.T) {
	t.Parallel()
	w := start(t)
	rows := func(day, number int) string {
		return fmt.Sprintf("id,v\n%d,%[2]d\n%[1]d5,%[2]d\n", 1000*day+number, number)
	}
	for number := range 260 {
		w.write(fmt.Sprintf("t/day=2027-01-01/hour=%02d/%d.csv", number%24, number), rows(1, number))
	}
	for day := 2; day <= 6; day++ {
		w.write(fmt.Sprintf("t/day=2027-01-0%d/hour=00/0.csv", day), rows(day, 1))
	}
	var wholeListings atomic.Int32
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		if q := r.URL.Query(); q.Get("prefix") == "t/" && q.Get("delimiter") == "" || strings.Contains(q.Get("prefix"), "2027-01-01") {
			wholeListings.Add(1)
		}
		pass.ServeHTTP(to, r)
	})
	tables := map[string]string{"stored": "s3://logs/t", "shared": w.shared + "/t"}
	for table, location := range tables {
		w.Do(map[string]piece.Site{"stored": "a", "shared": "b"}[table], "attach", table, location)
		w.Do("b", "declare", table, "--irregular")
	}
	check := func(filter string, want int, whole bool) {
		t.Helper()
		wholeListings.Store(0)
		for table := range tables {
			if got := w.Do("c", "sql", "SELECT count(*) AS n FROM "+table+" WHERE "+filter); got != fmt.Sprintf("n\n%d\n", want) {
				t.Errorf("%s where %s has %q, want %d", table, filter, got, want)
			}
		}
		if listed := wholeListings.Load() > 0; listed != whole {
			t.Errorf("for %s, that the first date was listed is %v", filter, listed)
		}
	}
	remove := func(key string) {
		w.Must(os.Remove(filepath.Join(w.shared, key)))
		w.s3.Remove(t, key)
	}

	// A link fails every listing that reaches it.
	link := filepath.Join(w.shared, "t/day=2027-01-01/link.csv")
	w.Must(os.Symlink("nowhere", link))
	check("day = '2027-01-02'", 2, false)
	w.write("t/day=2027-01-02/hour=01/0.csv", rows(2, 2))
	late := "id,v\n"
	for id := range 2000 {
		late += fmt.Sprintf("%d,%d\n", 100_000+id, id)
	}
	w.write("t/day=2027-01-01/hour=01/late.csv", late)
	w.write("t/day=2026-12-31/hour=01/0.csv", rows(9, 1))
	check("day = '2027-01-02' OR day < '2027-01-01'", 6, false)
	w.Must(os.Remove(link))
	check("day <= '2027-01-02'", 2+520+2000+4, true)

	w.write("t/day=2027-01-02/hour=02/again.csv", late)
	w.refused("c", "again.csv .*late.csv", "sql", "FROM stored WHERE day = '2027-01-02'")
	remove("t/day=2027-01-02/hour=02/again.csv")
	remove("t/day=2027-01-02/hour=01/0.csv")
	w.holds("FROM stored WHERE day = '2027-01-02'", "has lost rows")
}
