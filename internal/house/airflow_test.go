package house

import (
	"os"
	"strings"
	"testing"
)

// In Airflow 3, ds is the day on which a run starts. A night that is given it asks for a day that has only begun.
func TestTheAirflowExampleAsksForYesterday(t *testing.T) {
	page, err := os.ReadFile("../../docs/scheduling.md")
	if text := string(page); err != nil || strings.Contains(text, "={{ ds }}") || !strings.Contains(text, "{{ macros.ds_add(ds, -1) }}") {
		t.Errorf("docs/scheduling.md must subtract a day from ds: %v", err)
	}
}
