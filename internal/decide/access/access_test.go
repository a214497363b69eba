package access_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/decide/access"
)

func only(users ...string) access.Grant {
	return access.Change{Users: users}.Apply(access.Grant{})
}

func opened(version int64, users ...string) access.Grant {
	return access.Change{Users: users, Opens: version}.Apply(access.Default())
}

func TestWhoMayRead(t *testing.T) {
	policy := access.Policy{
		Grants:  map[string]access.Grant{"secret": only("ada"), "sums": opened(7, "bob"), "counts": opened(9, access.Public), "later": only("ada")},
		Renames: map[string][]access.Rename{"first": {{To: "second", At: 20}}, "second": {{To: "later", At: 30}, {To: "first", At: 40}}},
	}
	secret := access.Table("Secret")
	sums, counts := secret.Named("sums", 7), secret.Named("counts", 9)
	for name, test := range map[string]struct {
		sources access.Sources
		lacks   string
	}{
		"a table that no statement has named":  {access.Table("scans"), ""},
		"a revoked table":                      {secret, "secret"},
		"a copy of a copy":                     {secret.Named("a", 1).Named("b", 2), "secret"},
		"the version that was opened":          {sums, ""},
		"a copy of that":                       {sums.Named("mine", 8), ""},
		"a join of two that were opened":       {sums.And(counts), ""},
		"another version":                      {secret.Named("sums", 8), "secret"},
		"a join with another version":          {sums.And(secret.Named("sums", 6)).And(sums), "secret"},
		"a join with its source":               {sums.And(secret), "secret"},
		"the job that made it":                 {sums.Unopened(), "secret"},
		"a total that was opened":              {secret.Named("sums", 6).And(secret).Named("sums", 7), ""},
		"the next night's total":               {sums.Named("sums", 8), "secret"},
		"rows of unknown origin":               {access.Sources{Unknown: true}.Named("old", 1), "later"},
		"those rows, once opened":              {access.Sources{Unknown: true}.Named("sums", 7), ""},
		"a copy from before two renames":       {access.Table("first").ReadAt(10), "later"},
		"a copy of the name's next table":      {access.Table("first").ReadAt(25), ""},
		"copies from before and after":         {access.Table("first").And(access.Table("first").ReadAt(10)).ReadAt(50), "later"},
		"a record that lacks one of its names": {access.Sources{Reads: []string{"scans"}}, "later"},
	} {
		if denial, _ := errors.AsType[access.Denial](policy.Check("bob", test.sources)); denial.Name != test.lacks {
			t.Errorf("%s: bob lacks %q, want %q", name, denial.Name, test.lacks)
		}
		if err := policy.Check("ada", test.sources); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Sources has each name once. That may refuse more than the whole tree of versions would, but must never allow more.
func TestMergedSourcesAllowNoMoreThanTheirTree(t *testing.T) {
	type version struct {
		sources  access.Sources
		readable bool
	}
	allowed, refused := 0, 0
	for seed := range uint64(2000) {
		draw, policy := rand.New(rand.NewPCG(seed, 0)), access.Policy{Grants: map[string]access.Grant{}}
		for name := range 4 {
			policy.Grants[fmt.Sprint(name)] = []access.Grant{only("ada"), only("bob"), opened(1+draw.Int64N(8), "bob")}[min(2, draw.IntN(4))]
		}
		var all []version
		for number := int64(1); number <= 8; number++ {
			name, made := fmt.Sprint(draw.IntN(4)), version{readable: true}
			for range min(len(all), draw.IntN(3)) {
				input := all[draw.IntN(len(all))]
				made = version{made.sources.And(input.sources), made.readable && input.readable}
			}
			grant := policy.Of(name)
			made = version{made.sources.Named(name, number), grant.Allows("bob") && (made.readable || grant.Readers["bob"] == number)}
			if all = append(all, made); policy.Check("bob", made.sources) != nil {
				refused++
			} else if allowed++; !made.readable {
				t.Fatalf("seed %d: bob may read %+v under %+v", seed, made.sources, policy)
			}
		}
	}
	if allowed < 1000 || refused < 1000 {
		t.Errorf("%d were allowed and %d refused, which is too few of one to tell", allowed, refused)
	}
}

func TestHowGrantsChange(t *testing.T) {
	closing := access.Change{Users: []string{access.Public}, Revoke: true, Owner: "ada"}
	forBob := access.Change{Users: []string{"bob"}, Owner: "ada"}
	byAdministrator := access.Change{Users: []string{access.Public}, Revoke: true}
	for name, test := range map[string]struct {
		grant   access.Grant
		readers []string
	}{
		"the owner keeps the right":            {closing.Apply(access.Default()), []string{"ada"}},
		"unless it is revoked by name":         {access.Change{Users: []string{"ada", access.Public}, Revoke: true, Owner: "ada"}.Apply(access.Default()), nil},
		"a grant before the revocation stands": {closing.Apply(forBob.Apply(access.Default())), []string{"ada", "bob"}},
		"but not once a table is loaded there": {byAdministrator.Apply(forBob.Apply(access.Default())), nil},
		"a rename takes the grant along":       {access.Default().And(only("ada")), []string{"ada"}},
		"and does not open the new name":       {only("bob").And(access.Default()), []string{"bob"}},
		"so both names must allow a reader":    {only("ada", "bob").And(only("bob", "cy")), []string{"bob"}},
	} {
		readers := slices.DeleteFunc([]string{"ada", "bob", "cy"}, func(user string) bool { return !test.grant.Allows(user) })
		if !slices.Equal(readers, test.readers) {
			t.Errorf("%s: the readers are %v, want %v", name, readers, test.readers)
		}
	}
	if kept := forBob.Apply(opened(7, "bob")).Readers["bob"]; kept != 7 {
		t.Errorf("the owner's grant has changed the administrator's to %d", kept)
	}
}
