package main

import (
	"strings"
	"testing"

	"braid/api"
)

func TestAPartialOutputIsNotPublishedUnasked(t *testing.T) {
	partial := &api.Job{Id: "j", Partial: []*api.Shortfall{{Why: "site c is dark"}}}
	for to, isRefused := range map[string]bool{"iceberg://lake/mart/daily": true, "s3://mart/daily": true, "gs://mart/daily.csv": true, "daily.csv": false, "-": false} {
		err := refusePartial(partial, to)
		if (err != nil) != isRefused || isRefused && (exitCode(err) != exitRefused || !strings.Contains(err.Error(), "site c is dark")) {
			t.Errorf("a partial output to %s gives %v", to, err)
		}
		if err := refusePartial(&api.Job{Id: "j"}, to); err != nil {
			t.Errorf("a whole output to %s gives %v", to, err)
		}
	}
}
