package homes

import (
	"slices"

	"braid/internal/base/piece"
)

// spareCuts is how many more bounds than twice the finest output's a job may have to cut at.
const spareCuts = 16

// Cuts gathers outputs that one job can read at their homes. It must cut its keys wherever any of them changes sites.
// Outputs that were made from the same slices or copies change sites at the same keys. Those of other jobs do not,
// and a year of them would give the job tens of thousands of groups, each with rows at every site.
type Cuts struct {
	keys   map[string]bool
	finest int
}

// Admit adds an output's parts, unless they would call for too many more groups.
func (c *Cuts) Admit(parts []piece.Part) bool {
	var own, added []string
	for i, part := range parts[min(1, len(parts)):] {
		if key := string(part.Range.From); !slices.Equal(part.Sites, parts[i].Sites) {
			if own = append(own, key); !c.keys[key] {
				added = append(added, key)
			}
		}
	}
	finest := max(c.finest, len(own))
	if len(c.keys)+len(added) > 2*finest+spareCuts {
		return false
	}
	if c.finest = finest; c.keys == nil {
		c.keys = map[string]bool{}
	}
	for _, key := range added {
		c.keys[key] = true
	}
	return true
}
