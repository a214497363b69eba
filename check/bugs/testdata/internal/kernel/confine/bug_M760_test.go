package confine

import "testing"

// The command in the background fails only once its script's shell has gone.
func TestBugM760(t *testing.T) {
	requireJudged(t, nil, []string{"(while kill -0 $$ 2> /dev/null; do sleep 0.01; done; @) & p=$!"}, nil)
}
