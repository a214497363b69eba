package value

import (
	"math/big"
	"strings"
	"testing"
)

func TestANumbersPlacesAreCountedExactly(t *testing.T) {
	for _, digits := range strings.Fields("0. .0 -0.00 +.5 1. 1.0 1.50 -0.025 100.0 120 0 007.010 1_000.0_1") {
		for _, exponent := range []string{"e0", "E1", "e+2", "e-1", "e-02", "e-999", "e999"} {
			text := digits + exponent
			exact, _ := new(big.Rat).SetString(strings.ReplaceAll(text, "_", ""))
			if isWhole(text) != exact.IsInt() {
				t.Errorf("%s is whole: %v", text, isWhole(text))
			}
			for places := range 6 {
				if got := NeedsPlaces(" "+text+" ", places); got == exact.IsInt() {
					t.Errorf("%s needs over %d places: %v", text, places, got)
				}
				exact.Mul(exact, big.NewRat(10, 1))
			}
		}
	}
}

// Arithmetic would take time as the square of the digits, in the node's own process, where no timeout can end it.
func TestALongNumberIsJudgedWithoutArithmetic(t *testing.T) {
	text := "1." + strings.Repeat("31415926", 10_000)
	if allocations := testing.AllocsPerRun(1, func() { _, _ = NeedsPlaces(text, 0), isWhole(text) }); allocations > 300 {
		t.Errorf("it took %v allocations", allocations)
	}
}
