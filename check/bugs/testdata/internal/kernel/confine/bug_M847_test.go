package confine

import "testing"

// Each call hides from the script that nobody tests its status.
func TestBugM847(t *testing.T) {
	requireJudged(t, map[string][]byte{"step": []byte("#!/bin/sh\n: | awk BEGIN{exit+3}")}, []string{
		"env -i ./step; :", "(exec ./step); :", `find step -exec ./step {} \;`,
		`work() { : | @; }; trap 'echo work done' EXIT; work; :`, `x='true && step'; eval "$x"; :`,
	}, nil)
}
