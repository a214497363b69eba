package tabledb

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAChangeToADebtWritesFewPagesAndKeepsItsOrder(t *testing.T) {
	owing := func(n int) OwedPart {
		return OwedPart{Partition: fmt.Sprint("p=", n), Files: []OwedFile{{Path: 1}, {Path: 2}}}
	}
	whole := debtPage{number: 1} // as disk format 13 stored it
	for n := range 3 * partsPerPage {
		whole.Parts = append(whole.Parts, owing(n))
		whole.Parts[n].page = 1
	}
	pages, random := debtPages{1: whole}, rand.New(rand.NewPCG(1, 2))
	for n := len(whole.Parts); n < 2000; n++ {
		d := pages.joined()
		if random.IntN(5) < 2 {
			d.Parts = append(d.Parts, owing(n))
		} else {
			paid := &d.Parts[random.IntN(len(d.Parts))]
			paid.Files = paid.Files[1:]
			d = d.without(func(part OwedPart) bool { return part.size() == 0 })
		}
		changed := pages.changedIn(d)
		if len(changed) != 1 {
			t.Fatalf("step %d writes %d pages", n, len(changed))
		}
		for number, parts := range changed {
			for i := range parts {
				parts[i].page = number
			}
			if pages[number] = (debtPage{Debt: Debt{Parts: parts}}); number > 1 && len(parts) > partsPerPage {
				t.Fatalf("page %d has %d parts", number, len(parts))
			}
		}
		if got := pages.joined(); !slices.Equal(got.partitions(), d.partitions()) || got.size() != d.size() {
			t.Fatalf("after step %d the pages have %v, and not %v", n, got.partitions(), d.partitions())
		}
	}
}
