package attach

// A listing is not an instant. If files are swapped while it runs, it may have both the old and the new, or neither.
// So one that would change the table counts only once the next has borne it out.

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/source/origin"
)

// mostRelistings ends the wait for a location that is being rewritten. A job then asks again, and says why it waits.
const mostRelistings = 4

// settle gives a listing whose files were all still there, unchanged, when the location was listed once more. Files
// that only arrive do not delay it. One from which files have gone, be they known or just listed, may have missed their
// successors, so it is taken only if the next has no more. Nor is a store's first, which shows no sign of a new object
// that has moved from a later page to an earlier one.
//
// A file that grows twice running, as today's log does, shows a writer that never rests. It is then taken as it was last seen,
// or no two listings would ever agree. One that has grown just once may have been replaced, with others that were listed too soon to
// show it. And none is taken so if a file has come meanwhile: that may be the log under a new name, and its rows would be left out.
func settle(location string, listed []file, records []record, again func() ([]file, error)) ([]file, error) {
	known, has := map[piece.ID]bool{}, idsOf(listed)
	lacks := origin.InStore(location)
	for _, r := range records {
		for _, s := range r.sources {
			known[s.ID], lacks = true, lacks || !has[s.ID]
		}
	}
	if !lacks && len(has) == len(known) {
		return listed, nil
	}
	changing := location
	var grown map[string]file // between the last two listings
	for range mostRelistings {
		next, err := again()
		if err != nil {
			return nil, err
		}
		grownAgain := grownFiles(listed, next)
		for i, f := range listed {
			if now, found := grownAgain[f.Name]; found && grown[f.Name].Name != "" && len(next) == len(listed) {
				listed[i] = now
			}
		}
		has, grown = idsOf(next), grownAgain
		gone := slices.IndexFunc(listed, func(f file) bool { return !has[f.source().ID] })
		if gone >= 0 {
			changing = listed[gone].Name
		} else if !lacks || len(next) == len(listed) {
			return listed, nil
		}
		listed, lacks = next, gone >= 0
	}
	return nil, origin.KeepsChanging(changing)
}

// grownFiles has, by name, the files that were shorter in the listing before.
func grownFiles(before, now []file) map[string]file {
	sizes, grown := make(map[string]int64, len(before)), map[string]file{}
	for _, f := range before {
		sizes[f.Name] = f.Size
	}
	for _, f := range now {
		if was, found := sizes[f.Name]; found && was < f.Size {
			grown[f.Name] = f
		}
	}
	return grown
}

func idsOf(listed []file) map[piece.ID]bool {
	ids := make(map[piece.ID]bool, len(listed))
	for _, f := range listed {
		ids[f.source().ID] = true
	}
	return ids
}
