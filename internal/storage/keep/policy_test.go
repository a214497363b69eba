package keep_test

import (
	"regexp"
	"testing"

	"braid/api"
	"braid/internal/lab/labtest"
)

func TestThePolicyForSlicesIsSetAndReset(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(1, 1))
	shows := func(pattern string, flags ...string) {
		t.Helper()
		if said := c.Do("a", append([]string{"policy"}, flags...)...); !regexp.MustCompile("(?s)" + pattern).MatchString(said) {
			t.Errorf("braid policy %v does not say %q:\n%s", flags, pattern, said)
		}
	}
	shows(`slices +on .*slice-bytes-per-day +none .*slice-disk +20% `)
	shows(`slices +off .*per-day +2.0 GiB .*slice-disk +1.0 TiB `, "--slices", "off", "--slice-bytes-per-day", "2GiB", "--slice-disk", "1TiB")
	for _, bad := range []string{"--slices=maybe", "--slices=", "--slice-disk=0", "--slice-bytes-per-day=-1"} {
		if _, err := c.Braid(c.Context(), "a", "policy", bad); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
	if _, err := c.At("a").Policy(c.Context(), &api.Policy{Slices: "maybe"}); err == nil {
		t.Error("the API accepted a value that is neither on nor off")
	}
	shows(`slices +off .*per-day +none .*slice-disk +1.0 TiB `, "--slice-bytes-per-day", "default")
}
