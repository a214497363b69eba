package place

import (
	"math"
	"slices"
)

// A kind is groups of about one size and shape, with the same choices. The
// model sees only kinds, so its work does not grow with the number of groups.
type kind struct {
	demand            // of the mean member
	members []int     // groups
	had     []int     // by site: the members that were placed there before
	seated  []float64 // by site: the members that the model has there now
	options []*option
	byRoot  [][]*option // the same, by reducer
}

// An option is a way that a kind might take.
type option struct {
	way
	uses  []use
	count float64 // members on it; whole only after rounding
	dealt float64 // groups that have been given it
}

func (k *kind) drop(unwanted func(*option) bool) {
	k.options = slices.DeleteFunc(k.options, unwanted)
	for root, options := range k.byRoot {
		k.byRoot[root] = slices.DeleteFunc(options, unwanted)
	}
}

// sortKinds starts with one kind for each set of choices, and founds a new kind
// on the worst-fitting group until all fit or there are too many.
func (net *network) sortKinds(demands []demand) []*kind {
	kindOf, misfit := make([]int, len(demands)), make([]float64, len(demands))
	var kinds int
	var weight float64
	for _, members := range byChoices(demands) {
		for _, g := range members {
			kindOf[g], misfit[g] = kinds, demands[g].unlike(&demands[members[0]])
			weight += demands[g].weight()
		}
		kinds++
	}
	// Among a few groups small differences decide the rounding. Among many they
	// average out.
	fits := min(looseFit, float64(len(demands))/groupsPerFit) * weight / float64(len(demands))
	for limit := kinds + net.n + extraKinds; kinds < limit; kinds++ {
		worst := slices.Index(misfit, slices.Max(misfit))
		if misfit[worst] <= fits {
			break
		}
		for g := range demands {
			if demands[g].class() != demands[worst].class() {
				continue
			}
			if gap := demands[g].unlike(&demands[worst]); gap < misfit[g] {
				kindOf[g], misfit[g] = kinds, gap
			}
		}
	}
	return net.gatherKinds(demands, kindOf, kinds)
}

func (net *network) gatherKinds(demands []demand, kindOf []int, count int) []*kind {
	kinds := make([]*kind, count)
	for i := range kinds {
		kinds[i] = &kind{had: make([]int, net.n), seated: make([]float64, net.n), byRoot: make([][]*option, net.n)}
	}
	for g := range demands {
		if d := &demands[g]; d.choices != 0 {
			k := kinds[kindOf[g]]
			k.members = append(k.members, g)
			if d.choices.has(d.was) {
				k.had[d.was]++
			}
		}
	}
	for _, k := range kinds {
		k.demand = mean(demands, k.members)
	}
	return kinds
}

// unlike is about the bytes by which one demand misleads about another. Shape
// counts for more than size, because sizes even out over a site's seats.
func (d *demand) unlike(e *demand) float64 {
	a, b := 1/d.weight(), 1/e.weight()
	shape := math.Abs(d.out*a - e.out*b)
	for s := range d.held {
		shape += math.Abs(d.held[s]*a - e.held[s]*b)
	}
	return shape*min(d.weight(), e.weight()) + sizeWeight*math.Abs(d.weight()-e.weight())
}
