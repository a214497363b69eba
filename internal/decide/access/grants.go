package access

import (
	"maps"
	"slices"
)

// Public stands for every user. No user has such a name.
const Public = "*"

// A Grant says who may read a name. It belongs to the name, and so outlives the table.
type Grant struct {
	// Readers has the users who may, or Public. Each has the Source.Version that an administrator has opened
	// to them whatever its sources, or 0. So the name's owner cannot pass on other rows by replacing the table.
	Readers map[string]int64 `cbor:"1,keyasint,omitempty"`
	// Reserved says that only administrators change it.
	Reserved bool `cbor:"2,keyasint,omitempty"`
}

// Default is the grant of a name that no statement has changed.
func Default() Grant { return Grant{Readers: map[string]int64{Public: 0}} }

// Allows reports whether a user is among the readers, by name or through Public.
func (g Grant) Allows(user string) bool {
	_, named := g.Readers[user]
	_, all := g.Readers[Public]
	return named || all
}

// And gives the grant of a name to which a table is renamed: only those may read it who could read both names.
func (g Grant) And(old Grant) Grant {
	both := Grant{Readers: map[string]int64{}, Reserved: g.Reserved || old.Reserved}
	for _, from := range []Grant{g, old} {
		for user := range from.Readers {
			if g.Allows(user) && old.Allows(user) {
				both.Readers[user] = 0
			}
		}
	}
	return both
}

// A Change is what a GRANT or a REVOKE does to one name.
type Change struct {
	Name   string
	Users  []string
	Revoke bool
	// Opens is the version that an administrator's GRANT opens, or 0.
	Opens int64
	// Owner is the user whose name it is. It is empty for a loaded table's, and for one that is nobody's yet.
	Owner string
}

// Apply gives the grant after the change.
func (c Change) Apply(g Grant) Grant {
	g.Readers = maps.Collect(maps.All(g.Readers))
	if c.Owner == "" && !g.Reserved { // what a user granted before the name was a loaded table's does not count
		maps.DeleteFunc(g.Readers, func(user string, _ int64) bool { return user != Public })
		g.Reserved = true
	}
	if c.Revoke && slices.Contains(c.Users, Public) && g.Allows(Public) && !g.Reserved {
		g.Readers[c.Owner] += 0 // as in Postgres, the owner keeps the right unless it is revoked by name
	}
	for _, user := range c.Users {
		if c.Revoke {
			delete(g.Readers, user)
		} else if _, has := g.Readers[user]; !has || c.Opens != 0 {
			g.Readers[user] = c.Opens
		}
	}
	return g
}
