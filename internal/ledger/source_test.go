package ledger

import (
	"reflect"
	"testing"

	"braid/internal/piece"
)

func TestSourcesFromBeforeFingerprintsAreStillRead(t *testing.T) {
	var got []Source
	id := piece.Name("x")
	if err := decode(encode([][]any{{id, "day=1"}}), &got); err != nil || !reflect.DeepEqual(got, []Source{{ID: id, Partition: "day=1"}}) {
		t.Errorf("got %+v, %v", got, err)
	}
}
