package partition

import "slices"

// A Set holds some partitions, and finds them by any spelling. It remembers the names that it has read, so it is for one goroutine.
type Set struct {
	types    Types
	names    map[string]string // the first spelling of each key
	lineages map[string][]string
}

// Set makes a set of partitions.
func (t Types) Set(names ...string) Set {
	s := Set{t, map[string]string{}, map[string][]string{}}
	for _, name := range names {
		s.Add(name)
	}
	return s
}

// Lineage lists the keys of a partition's folder and of those above it, from that one up. The partition without a name is above none.
func (t Types) Lineage(name string) []string {
	p := t.Parse(name)
	keys := []string{p.Key()}
	for n := len(p) - 1; n > 0; n-- {
		keys = append(keys, p[:n].Key())
	}
	return keys
}

func (s Set) lineage(name string) []string {
	if s.lineages[name] == nil {
		s.lineages[name] = s.types.Lineage(name)
	}
	return s.lineages[name]
}

// Add adds a partition, unless the set has it in some spelling.
func (s Set) Add(name string) {
	if _, has := s.Find(name); !has {
		s.names[s.lineage(name)[0]] = name
	}
}

// Find gives the set's spelling of a partition.
func (s Set) Find(name string) (spelled string, has bool) {
	spelled, has = s.names[s.lineage(name)[0]]
	return spelled, has
}

// Has reports whether the set has a partition.
func (s Set) Has(name string) bool {
	_, has := s.Find(name)
	return has
}

// Covering lists the members whose folders hold a partition, the nearest first. So day=4 covers itself and day=4/hour=5.
// It does not cover region=eu/day=4: whoever names one day's folder may know nothing of the other regions' folders.
func (s Set) Covering(name string) (members []string) {
	if len(s.names) == 0 {
		return nil
	}
	for _, key := range s.lineage(name) {
		if member, has := s.names[key]; has {
			members = append(members, member)
		}
	}
	return members
}

// Covers reports whether Covering lists any.
func (s Set) Covers(name string) bool {
	return len(s.names) > 0 && slices.ContainsFunc(s.lineage(name), func(key string) bool { _, has := s.names[key]; return has })
}

// Widest gives the last that Covering lists, or else the name itself.
func (s Set) Widest(name string) string {
	if members := s.Covering(name); len(members) > 0 {
		return members[len(members)-1]
	}
	return name
}
