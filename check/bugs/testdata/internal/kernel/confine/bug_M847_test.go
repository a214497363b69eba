package confine

import "testing"

// Each call hides from the script that nobody tests its status.
func TestBugM847(t *testing.T) {
	requireJudged(t, map[string][]byte{"step": []byte("#!/bin/sh\n: | awk BEGIN{exit+3}")}, []string{
		"env -i ./step; :", "(exec ./step); :", `find step -exec ./step {} \;`,
		`work() { : | @; }; trap 'echo work done' EXIT; work; :`, `x='true && step'; eval "$x"; :`,
	}, nil)
}

// Braid does not look into the text of a trap, nor into a script with variables behind a launcher that it does not know.
func TestBugM847InTextThatIsNotJudged(t *testing.T) {
	requireJudged(t, map[string][]byte{"retry": []byte("#!/bin/sh\n\"$@\"")}, []string{
		`trap '@ | sort' EXIT; :`, `order=-r; retry sh -c "@ | sort $order"`,
	}, nil)
}
