package web

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/serve/survey"
)

func TestNamesHaveSeriesThatOutlastTheirJobs(t *testing.T) {
	alerts, err := os.ReadFile("../../../deploy/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var s sheet
	s.addNight(survey.Picture{
		Jobs:      []survey.Job{{Listed: "rollup", State: ledger.Failed}, {Listed: "rollup", State: ledger.Failed}},
		Successes: survey.Successes{"rollup": time.Unix(77, 0)},
	})
	served := httptest.NewRecorder()
	serve(served, httptest.NewRequest(http.MethodGet, "/", nil), s)
	for name, value := range map[string]string{"braid_job_last_run_failed": "1", "braid_job_last_success_timestamp_seconds": "77"} {
		if !strings.Contains(served.Body.String(), name+`{name="rollup"} `+value+"\n") || !strings.Contains(string(alerts), name) {
			t.Errorf("%s has no alert, or is not %s in:\n%s", name, value, served.Body)
		}
	}
}
