package attach_test

import (
	"net/http"
	"sync"
	"testing"

	"braid/internal/lab/s3test"
)

func TestALogThatGrowsBeforeEveryReadCountsInWholeRowsAndMayBeRotated(t *testing.T) {
	t.Parallel()
	w := start(t)
	const log = "scans/log.csv"
	w.write("scans/first.csv", "kg\n0\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	var mu sync.Mutex
	text := "kg\n5\n10\n1" // its writer's buffer always ends within a row
	w.write(log, text)
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		mu.Lock()
		defer mu.Unlock()
		if s3test.KeyOf(r) == log && r.Method == http.MethodGet {
			text += "0\n1"
			w.write(log, text)
		}
		pass.ServeHTTP(to, r)
	})
	const kinds = "SELECT sum(DISTINCT kg)::BIGINT AS n FROM scans"
	w.counts(kinds, 15)

	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) { pass.ServeHTTP(to, r) })
	mu.Lock()
	defer mu.Unlock()
	w.write("scans/log-1.csv", text+"0\n")
	w.write(log, "kg\n200\n")
	w.counts(kinds, 215)
}
