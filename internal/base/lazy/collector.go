package lazy

import (
	"os"
	"runtime"
	"runtime/debug"
)

// firstCollection, as a value of GOGC, puts the first collection at a heap of 24 MB. Packages allocate about 6 MB as they
// start and free little, so a collection at Go's 4 MB would only cost a short command an eighth of its CPU time.
const firstCollection = 600

func init() {
	if os.Getenv("GOGC") == "" {
		usual := debug.SetGCPercent(firstCollection)
		runtime.AddCleanup(new([64]byte), func(percent int) { debug.SetGCPercent(percent) }, usual)
	}
}
