package partition

import (
	"cmp"
	"slices"
)

// A Set holds some partitions, and finds them by any spelling and in any order of their columns.
// It remembers the names that it has read, so it is for one goroutine.
type Set struct {
	types  Types
	names  map[string]string // the first spelling of each key
	read   map[string]parsed
	shapes *[]Partition // one member for each set of columns, those with the most columns first
}

type parsed struct {
	terms Partition
	key   string
}

// Set makes a set of partitions.
func (t Types) Set(names ...string) Set {
	s := Set{t, map[string]string{}, map[string]parsed{}, new([]Partition)}
	for _, name := range names {
		s.Add(name)
	}
	return s
}

func (s Set) parse(name string) parsed {
	p, known := s.read[name]
	if !known {
		p.terms = s.types.Parse(name)
		p.key = p.terms.Key()
		s.read[name] = p
	}
	return p
}

// Add adds a partition, unless the set has it in some spelling.
func (s Set) Add(name string) {
	if s.Has(name) {
		return
	}
	p := s.parse(name)
	s.names[p.key] = name
	if !slices.ContainsFunc(*s.shapes, func(shape Partition) bool { return len(shape) == len(p.terms) && shape.HasColumnsOf(p.terms) }) {
		*s.shapes = append(*s.shapes, p.terms)
		slices.SortStableFunc(*s.shapes, func(a, b Partition) int { return cmp.Compare(len(b), len(a)) })
	}
}

// Find gives the set's spelling of a partition.
func (s Set) Find(name string) (spelled string, has bool) {
	spelled, has = s.names[s.parse(name).key]
	return spelled, has
}

// Has reports whether the set has a partition.
func (s Set) Has(name string) bool {
	_, has := s.Find(name)
	return has
}

// Covering lists the members that contain a partition, the narrowest first. So day=4 covers itself, day=4/hour=5 and
// region=eu/day=4. The partition without a name covers only itself.
func (s Set) Covering(name string) (members []string) {
	if len(s.names) == 0 {
		return nil
	}
	p := s.parse(name)
	for _, shape := range *s.shapes {
		key := p.key
		if !p.terms.HasColumnsOf(shape) {
			continue
		} else if 0 < len(shape) && len(shape) < len(p.terms) {
			key = p.terms.In(shape).Key()
		} else if len(shape) != len(p.terms) {
			continue
		}
		if member, has := s.names[key]; has {
			members = append(members, member)
		}
	}
	return members
}

// Covers reports whether Covering lists any.
func (s Set) Covers(name string) bool { return len(s.Covering(name)) > 0 }

// Widest gives the last that Covering lists, or else the name itself.
func (s Set) Widest(name string) string {
	if members := s.Covering(name); len(members) > 0 {
		return members[len(members)-1]
	}
	return name
}
