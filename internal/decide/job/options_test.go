package job_test

import (
	"reflect"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/place"
)

func TestAPlacementIsARuleAndSwitches(t *testing.T) {
	for text, want := range map[string]job.Options{
		"":                           {Rule: place.Priced},
		"hash,no-rematching":         {Rule: place.Hash, Frozen: true},
		",no-relays,no-late-columns": {Rule: place.Priced, Without: place.Parts{Relays: true}, Forgo: []piece.Saving{piece.LateColumns}},
	} {
		var got job.Options
		if err := got.Place(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gives %+v and %v, want %+v", text, got, err, want)
		}
	}
	for _, text := range []string{"dearest", "no-relays", "priced,sieves", "priced,no-links", "priced,"} {
		if err := new(job.Options).Place(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
