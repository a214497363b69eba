package confine

import "testing"

// The script has a kill that never runs, and its background command ends as one that was killed does.
func TestBugM848(t *testing.T) {
	if out, err := run(t, Box{Command: "trap 'kill $p' INT; awk BEGIN{exit+137} & p=$!; wait; :"}); err == nil {
		t.Errorf("it ended well, with %q", out)
	}
}
