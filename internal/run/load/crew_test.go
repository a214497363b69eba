package load

import (
	"testing"
	"testing/synctest"
)

func TestALoaderWaitsBrieflyOnlyForNodesThatHaveWorked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, hasWorked := range []bool{false, true} {
			node := &worker{node: "a/0", slots: 1}
			c := &crew{self: &worker{slots: 1}, nodes: []*worker{node}, freed: make(chan struct{}), hasWorked: hasWorked}
			tries := 0
			for w, _ := c.take(t.Context(), true, nil); w == node; w, _ = c.take(t.Context(), true, nil) {
				tries++
				c.release(w, "it is not up")
			}
			if want := map[bool]int{false: 1, true: 1 + briefRests}[hasWorked]; tries != want {
				t.Errorf("a node that has worked (%v) was tried %d times before the loader, want %d", hasWorked, tries, want)
			}
		}
	})
}
