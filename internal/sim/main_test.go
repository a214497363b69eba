package sim

import (
	"flag"
	"os"
	"testing"
)

// quickSeeds is too few to reach every rare path, so the tests demand that only from 1,000 on.
const quickSeeds = 48

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*seeds = min(*seeds, quickSeeds)
	}
	os.Exit(m.Run())
}
