package tabledb

// This file refuses a new partition whose rows the table may have under another name, or that queries would tell from one which
// is meant to be the same. It also finds the names that are too doubtful to delete rows by.

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
)

// PartitionNames has the names of a table's partitions with rows: one site's, and all others'.
func (t Table) PartitionNames(site piece.Site) (own, others scope) {
	own, others = scope{}, scope{}
	for _, load := range typicalLoads(t) {
		for _, p := range load.Partitions {
			if load.knownAt(site) && p.Rows > 0 {
				own[p.Name] = true
			} else if p.Rows > 0 {
				others[p.Name] = true
			}
		}
	}
	return own, others
}

// checkNames looks at the partitions that are new to the load's site.
func (t Table) checkNames(load Load, replace []string) error {
	own, others := t.PartitionNames(load.Site)
	if load = load.Only(func(p Partition) bool { return !own[p.Name] }); len(load.Partitions) == 0 {
		return nil
	}
	types, staying := typesOf(t), maps.Clone(own)
	replaced := types.Set(replace...)
	maps.DeleteFunc(staying, func(name string, _ bool) bool { return replaced.Covers(name) })
	return cmp.Or(checkValues(load), checkSpelling(load, staying, types), checkTerms(load, spellingsOf(own, types), spellingsOf(others, types), types), checkNesting(load, staying))
}

// checkValues refuses a folder such as "day=", from a variable that was not set, and one such as "day=2027-01-04.bak"
// beside dates. In a table's first load either would make the column text for good.
func checkValues(load Load) error {
	dates := map[string]string{} // by layout
	for _, p := range load.Partitions {
		if at, dated := period.Parse(p.Name); dated && !at.MayBeAnID() {
			dates[layout(p.Name)] = p.Name
		}
	}
	const remedy = "rename or move the folder, or load with --append if it is meant"
	for _, p := range load.Partitions {
		_, dated := period.Parse(p.Name)
		switch date := dates[layout(p.Name)]; {
		case strings.Contains(p.Name+"/", "=/"):
			return fmt.Errorf("%w: the partition %s has an empty value; %s", core.ErrInvalid, p.Name, remedy)
		case !dated && date != "" && !slices.ContainsFunc(partition.Guess(p.Name), isNull):
			return fmt.Errorf("%w: the partition %s has no date, though others such as %s do; %s", core.ErrInvalid, p.Name, date, remedy)
		}
	}
	return nil
}

func isNull(t partition.Term) bool { return t.Value.Kind == partition.Null }

// looksOf is the same for names that are probably meant as one partition. In a text column, the word NULL is a value of its own.
func looksOf(name string, types partition.Types) string {
	p := partition.Guess(name)
	for i, term := range p {
		if kind, known := types[term.Column]; known && (kind != partition.Text || isNull(term)) {
			p[i] = types.Parse(term.Spelled)[0]
		}
	}
	return p.Key()
}

const renameOrAppend = "rename the folders to match, or load with --append if their rows are new and the spelling is meant"

// checkSpelling refuses a second spelling of one of the site's partitions. Another tool has then written it, probably with the same rows.
func checkSpelling(load Load, own scope, types partition.Types) error {
	spelled := map[string]string{}
	for name := range own {
		spelled[looksOf(name, types)] = name
	}
	for _, p := range load.Partitions {
		if first, found := spelled[looksOf(p.Name, types)]; found {
			return fmt.Errorf("%w: %s has spelled the partition %s as %s; %s", core.ErrInvalid, load.Site, p.Name, first, renameOrAppend)
		}
	}
	return nil
}

// spellings has the distinct terms of some partitions, by what they must be spelled like.
type spellings map[string][]partition.Term

func spellingsOf(names scope, types partition.Types) spellings {
	distinct, all := scope{}, spellings{}
	for name := range names {
		for spelled := range strings.SplitSeq(name, "/") {
			distinct[spelled] = true
		}
	}
	for _, spelled := range slices.Sorted(maps.Keys(distinct)) {
		for _, term := range types.Parse(spelled) {
			group, _ := styleOf(term, types)
			all[group] = append(all[group], term)
		}
	}
	return all
}

// styleOf gives the group of terms that should have one style, and this term's style. A group is those that look like one value.
// But as text, all the months or hours below 10 must be padded alike, or a filter such as month = '02' would miss month=2.
func styleOf(term partition.Term, types partition.Types) (group, style string) {
	group, style = looksOf(term.Spelled, types), term.Text()
	kind, known := types[term.Column]
	if digit := strings.TrimPrefix(group, term.Column+"="); known && kind == partition.Text && len(digit) == 1 && "0" <= digit && digit <= "9" && partition.IsTimeField(term.Name()) {
		return term.Column, strings.TrimSuffix(style, digit)
	}
	return group, style
}

// checkTerms refuses a value that is new to the site, and that the table has in another style. As text hour=05 and hour=5 are two
// hours, at any site. And as numbers, two sites' shop=007 and shop=7 are one shop.
func checkTerms(load Load, own, others spellings, types partition.Types) error {
	for _, p := range load.Partitions {
		for _, term := range types.Parse(p.Name) {
			group, style := styleOf(term, types)
			isAlike := func(other partition.Term) bool { _, its := styleOf(other, types); return its == style }
			switch kind := term.Value.Kind; {
			case slices.ContainsFunc(own[group], isAlike):
			case kind == partition.Text && len(own[group]) > 0:
				return fmt.Errorf("%w: %s has spelled %s as %s; %s", core.ErrInvalid, load.Site, term.Spelled, own[group][0].Spelled, renameOrAppend)
			case kind == partition.Text || kind == partition.Number:
				if unlike := Except(others[group], isAlike); len(unlike) > 0 {
					return fmt.Errorf("%w: another site has spelled %s as %s; %s", core.ErrInvalid, term.Spelled, unlike[0].Spelled, renameOrAppend)
				}
			}
		}
	}
	return nil
}

// checkNesting refuses a partition that lies inside one of the site's, or around one. Files without
// a partition lie around all of them; but a table that began without partitions may go on with them.
func checkNesting(load Load, own scope) error {
	shared := indexOverlaps(partition.Guess, own)
	for _, p := range load.Partitions {
		other := shared.with(p.Name)
		if p.Name == "" && len(own) > 0 {
			other = slices.Max(slices.Collect(maps.Keys(own)))
		}
		if other != "" && !slices.Equal(columnsOf(partition.Guess(other)), columnsOf(partition.Guess(p.Name))) {
			return fmt.Errorf("%w: these files are in %s, and %s has rows in %s, which they would not be compared, replaced or dropped with; "+
				"put them in folders like those, or first drop those rows if these stand for them, or load with --append if all their rows are new", core.ErrInvalid, partitionWords(p.Name), load.Site, other)
		}
	}
	return nil
}

func columnsOf(p partition.Partition) (columns []string) {
	for _, term := range p {
		columns = append(columns, term.Column)
	}
	slices.Sort(columns)
	return columns
}

// overlaps finds, among some partitions, one that may have another's rows.
type overlaps struct {
	read     func(string) partition.Partition
	byLayout map[string][]string
	// byShared has, for each pair of layouts, the names of the first by their values in the columns that both have.
	byShared map[[2]string]map[string]string
}

func indexOverlaps(read func(string) partition.Partition, names scope) overlaps {
	o := overlaps{read, map[string][]string{}, map[[2]string]map[string]string{}}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		o.byLayout[layout(name)] = append(o.byLayout[layout(name)], name)
	}
	return o
}

// with finds one that lies inside a partition or around it, whatever the order of their folders, or that divides the same day
// by other columns. Failing that, it finds an equal one.
func (o overlaps) with(name string) (equal string) {
	p := o.read(name)
	for _, each := range slices.Sorted(maps.Keys(o.byLayout)) {
		example, pair := o.read(o.byLayout[each][0]), [2]string{each, layout(name)}
		shared := p.In(example)
		if len(shared) == 0 || len(shared) < min(len(p), len(example)) && !isWithinADay(shared) {
			continue
		}
		if o.byShared[pair] == nil {
			o.byShared[pair] = map[string]string{}
			for _, other := range o.byLayout[each] {
				o.byShared[pair][o.read(other).In(p).Key()] = other
			}
		}
		if other := o.byShared[pair][shared.Key()]; other != "" && len(shared) < max(len(p), len(example)) {
			return other
		} else if other != "" {
			equal = other
		}
	}
	return equal
}

func isWithinADay(p partition.Partition) bool {
	at, dated := period.Parse(p.String())
	return dated && at.End.Sub(at.Start) <= wholeDay
}

// mayDifferIn gives the test of whether a user who names one partition may not mean another that has its values. A number that is
// written otherwise may be another code, as in shop=007 and shop=7. And among hours, a date may mean more than its midnight.
func mayDifferIn(t Table) func(named, stored string) bool {
	types := typesOf(t)
	withHours := sync.OnceValue(func() scope {
		columns := scope{}
		for _, load := range typicalLoads(t) {
			for _, p := range load.Partitions {
				for _, term := range types.Parse(p.Name) {
					if at, isTime := term.Value.Time(); isTime && !at.Truncate(wholeDay).Equal(at) {
						columns[term.Column] = true
					}
				}
			}
		}
		return columns
	})
	return func(named, stored string) bool {
		return slices.ContainsFunc(types.Parse(named), func(term partition.Term) bool {
			its, _ := types.Parse(stored).Term(term.Column)
			if _, isTime := term.Value.Time(); isTime {
				return leavesOutShift(term, its) || leavesOutShift(its, term) ||
					strings.Contains(term.Text(), ":") != strings.Contains(its.Text(), ":") && withHours()[term.Column]
			}
			return term.Value.Kind == partition.Number && term.Text() != its.Text() && !partition.IsTimeField(its.Name())
		})
	}
}

// reachesFarther gives the test of whether a replacement covers a stored partition that its user may know nothing of. Files in day=4,
// which say nothing of regions, may be one region's correction, and must not take the other regions' region=us/day=4.
// Nor may a folder region=eu take the days from before it was made, which lie in day=3/region=eu.
// There is no doubt if the files have the partition's columns and its day, or if it lies in the very folder that is named.
func reachesFarther(load Load, replaced partition.Set, types partition.Types) func(stored string) bool {
	dayOf := func(name string) int64 { at, _ := period.Parse(name); return at.Start.Truncate(wholeDay).Unix() }
	offered, days := map[string]partition.Partition{}, map[int64]bool{}
	for _, p := range load.Partitions {
		offered[layout(p.Name)], days[dayOf(p.Name)] = types.Parse(p.Name), true
	}
	return func(stored string) bool {
		p := types.Parse(stored)
		for _, example := range offered {
			if example.HasColumnsOf(p) && days[dayOf(stored)] {
				return false
			}
		}
		return !slices.ContainsFunc(replaced.Covering(stored), func(member string) bool {
			named := types.Parse(member)
			return p[:min(len(p), len(named))].HasColumnsOf(named)
		})
	}
}

var zoneOfTime = regexp.MustCompile(`:[\d:.]+ ?(Z|UTC|[+-][\d:]+)$`)

// leavesOutShift reports whether one time has no zone, and so may be meant in the other's, which is not UTC.
func leavesOutShift(bare, other partition.Term) bool {
	zone := zoneOfTime.FindStringSubmatch(other.Text())
	return zone != nil && strings.ContainsAny(zone[1], "123456789") && !zoneOfTime.MatchString(bare.Text())
}
