package attach

import "testing"

// The object "old" is moved behind each of the first two listings, and rests as "b" from then on.
func TestBugM402(t *testing.T) {
	var known record
	for _, f := range filesOf("a old") {
		known.sources = append(known.sources, f.source())
	}
	listings := 1
	settled, err := settle("s3://bucket/here", filesOf("a"), []record{known}, func() ([]file, error) {
		if listings++; listings == 2 {
			return filesOf("a"), nil
		}
		return filesOf("a b"), nil
	})
	if err == nil && len(settled) != 2 {
		t.Errorf("the listing has only %v", settled)
	}
}
