package access

import (
	"fmt"
	"strings"
)

// A Policy is all grants at one revision of the ledger.
type Policy struct {
	// Grants lacks the names that have the Default.
	Grants map[string]Grant
	// Renames goes by the old name.
	Renames map[string][]Rename
}

// A Rename says that a table or a view last took another name at some revision.
type Rename struct {
	To string
	At int64
}

// Of gives a name's grant.
func (p Policy) Of(name string) Grant {
	if g, found := p.Grants[strings.ToLower(name)]; found {
		return g
	}
	return Default()
}

// A Denial says which right a user lacks.
type Denial struct {
	User, Name string
	// Through is what the user asked for, if that is only computed from the Name.
	Through string
	// Perhaps says that it is not known whether the rows come from the Name.
	Perhaps bool
}

func (d Denial) Error() string {
	switch lacks := fmt.Sprintf("user %s may not read %s", d.User, d.Name); {
	case d.Perhaps:
		return lacks + ", and braid has no record of what these rows were computed from; compute them afresh, or ask an administrator for a GRANT"
	case d.Through != "":
		return fmt.Sprintf("%s, from which %s is computed; ask for GRANT SELECT on %s, or ask an administrator to grant %[2]s", lacks, d.Through, d.Name)
	default:
		return lacks + "; ask its owner or an administrator for GRANT SELECT"
	}
}

// FirstClosed gives the first name that a user may not read, or nothing if the user may read them all.
func (p Policy) FirstClosed(user string) (first string) {
	for name, g := range p.Grants {
		if (first == "" || name < first) && !g.Allows(user) {
			first = name
		}
	}
	return first
}

// Check gives a Denial unless the user may read rows that have these sources. That takes a grant on each
// of them, except for those that are reached only through a version which an administrator has opened to the user.
func (p Policy) Check(user string, s Sources) error {
	w := walk{p, user, s, map[string]bool{}}
	if denial := w.behind(Source{Reads: s.Reads, Unknown: s.Unknown}); denial != nil {
		return *denial
	}
	return nil
}

type walk struct {
	Policy
	user    string
	sources Sources
	seen    map[string]bool
}

// behind checks what a source was computed from.
func (w walk) behind(from Source) *Denial {
	if from.Unknown {
		if name := w.FirstClosed(w.user); name != "" {
			return &Denial{User: w.user, Name: name, Perhaps: true}
		}
	}
	for _, name := range from.Reads {
		if w.seen[name] {
			continue
		}
		w.seen[name] = true
		source := Source{Name: name, Unknown: true} // only a damaged record lacks it
		if i, found := w.sources.find(name); found {
			source = w.sources.All[i]
		}
		if denial := w.check(source); denial != nil {
			return denial
		}
	}
	return nil
}

// dbtMark follows a model's name in those of the tables and views that dbt builds it from. They are as closed as the model is.
const dbtMark = "__dbt_"

func (w walk) check(source Source) *Denial {
	names := w.namesOf(source)
	if model, _, isCopy := strings.Cut(source.Name, dbtMark); isCopy {
		names = append(names, model)
	}
	for _, name := range names {
		if !w.Of(name).Allows(w.user) {
			return &Denial{User: w.user, Name: name}
		}
	}
	if readers := w.Grants[source.Name].Readers; source.Version != 0 && (readers[w.user] == source.Version || readers[Public] == source.Version) {
		return nil
	}
	denial := w.behind(source)
	if denial != nil {
		denial.Through = source.Name
	}
	return denial
}

// namesOf lists the name under which a source was read, and those that it may have been given since.
func (p Policy) namesOf(source Source) []string {
	names := []string{source.Name}
	if source.Since == 0 || len(p.Renames[source.Name]) == 0 {
		return names
	}
	// Only the latest of each pair's renames is kept, so their order among each other proves nothing.
	seen := map[string]bool{source.Name: true}
	for i := 0; i < len(names); i++ {
		for _, rename := range p.Renames[names[i]] {
			if rename.At > source.Since && !seen[rename.To] {
				names, seen[rename.To] = append(names, rename.To), true
			}
		}
	}
	return names
}
