package ledger_test

import (
	"errors"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestLoadsAreDividedOnlyByUnitsThatTheyHaveOnce(t *testing.T) {
	loads := []tabledb.Load{{ID: "1", Partitions: []tabledb.Partition{{Name: "day=1"}, {Name: "day=2"}}}}
	first := ledger.UnitOf(loads[0], "day=1")
	within, without, err := ledger.DivideLoads(loads, []piece.Unit{first})
	only := func(loads []tabledb.Load, name string) bool {
		return len(loads) == 1 && len(loads[0].Partitions) == 1 && loads[0].Partitions[0].Name == name
	}
	if err != nil || !only(within, "day=1") || !only(without, "day=2") {
		t.Errorf("got %+v and %+v: %v", within, without, err)
	}
	for _, other := range []piece.Unit{first, {Load: "2", Partition: "day=2"}, {Load: "1", Partition: "day=2", Hidden: piece.Name("kg")}} {
		if _, _, err := ledger.DivideLoads(loads, []piece.Unit{first, other}); !errors.Is(err, ledger.ErrUnits) {
			t.Errorf("with %v: %v", other, err)
		}
	}
}
