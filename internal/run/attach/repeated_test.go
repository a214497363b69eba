package attach_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"braid/internal/lab/s3test"
)

// A job's listing has read a new file. The file is deleted and `braid attach` is repeated before that listing is recorded.
func TestAnOlderListingDoesNotUndoARepeatedAttach(t *testing.T) {
	w := start(t)
	w.write("scans/first.csv", "kg\n1\n")
	w.Do("a", "attach", "scans", "s3://logs/scans")
	const brief = "scans/brief.csv"
	w.write(brief, "kg\n10\n")
	read, attached := make(chan struct{}), make(chan struct{})
	w.s3.Intercept(func(to http.ResponseWriter, r *http.Request, pass http.Handler) {
		answer := httptest.NewRecorder()
		pass.ServeHTTP(answer, r)
		if s3test.KeyOf(r) == brief && w.s3.Reads(brief) == 1 {
			close(read)
			<-attached
		}
		maps.Copy(to.Header(), answer.Header())
		to.WriteHeader(answer.Code)
		to.Write(answer.Body.Bytes())
	})
	first := w.Submit("c", sumOfKg)
	<-read
	w.s3.Remove(t, brief)
	w.Do("a", "attach", "scans", "s3://logs/scans")
	close(attached)
	w.Wait(first)

	said, err := w.Braid(w.Context(), "c", "sql", "--deadline", "10s", sumOfKg)
	if err != nil || !strings.HasSuffix(said, "n\n1\n") {
		t.Errorf("a job after the repeated attach gave %q, %v", said, err)
	}
}
