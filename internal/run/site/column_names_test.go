package site

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
)

func TestAFailedCastNamesTheUsersColumn(t *testing.T) {
	const head = "Conversion Error: Could not convert string 'c_3' to INT32 when casting from source column "
	stage := &piece.Stage{Sides: []piece.Side{{Map: `SELECT "Zip Code" AS zipcode_3, "line_2" AS line_2_31 FROM input`}}}
	for named, want := range map[string]string{"zipcode_3": "Zip Code", "line_2_31": "line_2", "line_2": "line_2", "total_9": "total"} {
		if got := reportable(&kernel.Error{Class: kernel.Query, Text: head + named}, stage, "a/0"); got != head+want {
			t.Errorf("for %s it says %s", named, got)
		}
	}
}
