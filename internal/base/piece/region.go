package piece

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Region is the sites at which some values must stay. The zero value allows every site.
type Region struct {
	// Tables are those whose rules apply, sorted. If there are none, the values may go anywhere.
	Tables []string `cbor:"1,keyasint,omitempty"`
	// Sites are those that all the rules allow, sorted. Rules that have no site in common leave none.
	Sites []Site `cbor:"2,keyasint,omitempty"`
}

// Restricts reports whether any rule applies.
func (r Region) Restricts() bool { return len(r.Tables) > 0 }

// Allows reports whether the values may be sent to a site, and stored there.
func (r Region) Allows(site Site) bool { return !r.Restricts() || slices.Contains(r.Sites, site) }

// Among returns those of some sites that the region allows.
func (r Region) Among(sites []Site) []Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return !r.Allows(site) })
}

// And is the region of a value that is computed from values of both.
func (r Region) And(other Region) Region {
	if !r.Restricts() {
		return other
	}
	return Region{Tables: slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Tables, other.Tables)))), Sites: other.Among(r.Sites)}
}

// Within reports whether the other region allows every site that this one does.
func (r Region) Within(other Region) bool {
	return !other.Restricts() || r.Restricts() && len(other.Among(r.Sites)) == len(r.Sites)
}

// String is a clause for messages, such as "values of customers must stay at hamburg, rotterdam".
func (r Region) String() string {
	var sites []string
	for _, site := range r.Sites {
		sites = append(sites, string(site))
	}
	switch tables := strings.Join(r.Tables, " and "); {
	case !r.Restricts():
		return "its values may go anywhere"
	case len(sites) == 0:
		return fmt.Sprintf("no site may hold values of %s together", tables)
	default:
		return fmt.Sprintf("values of %s must stay at %s", tables, strings.Join(sites, ", "))
	}
}

// Regions says where the values of each of a table's columns must stay. The zero value restricts none.
type Regions struct {
	// All applies to every column.
	All Region `cbor:"1,keyasint,omitzero"`
	// Columns adds to it, by a column's name in lower case.
	Columns map[string]Region `cbor:"2,keyasint,omitempty"`
}

// Of is one column's region.
func (rs Regions) Of(column string) Region { return rs.All.And(rs.Columns[strings.ToLower(column)]) }

// Whole is the region of a row that has all the columns.
func (rs Regions) Whole() Region {
	whole := rs.All
	for _, region := range rs.Columns {
		whole = whole.And(region)
	}
	return whole
}

// Within reports whether every column's region is within the other's.
func (rs Regions) Within(other Regions) bool {
	for column, region := range other.Columns {
		if !rs.Of(column).Within(region) {
			return false
		}
	}
	return rs.All.Within(other.All)
}

// And gives the regions of a table that has the rows of both.
func (rs Regions) And(other Regions) Regions {
	both := Regions{All: rs.All.And(other.All), Columns: rs.Columns}
	if len(other.Columns) > 0 {
		both.Columns = maps.Clone(other.Columns)
		for column, region := range rs.Columns {
			both.Columns[column] = region.And(other.Columns[column])
		}
	}
	return both
}
